package dev.braid.sim.run;

import dev.braid.sim.world.Violation;
import dev.braid.sim.world.World;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Sends log lines to the world that the thread is running. MicroRaft catches what is thrown inside
 * it, logs it and goes on: here, that fails the run.
 */
public final class WorldLogging implements SLF4JServiceProvider {
  private final Map<String, Logger> loggers = new ConcurrentHashMap<>();

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> loggers.computeIfAbsent(name, WorldLogger::new);
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class WorldLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    private final boolean ours;

    WorldLogger(String name) {
      this.name = name;
      this.ours = name.startsWith("dev.braid");
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable thrown) {
      World.running()
          .ifPresent(
              world -> {
                String line = MessageFormatter.basicArrayFormat(pattern, arguments);
                if (ours) {
                  world.log(line);
                } else {
                  world.say("raft: " + line.replaceAll("\\s+", " "));
                }
                if (level == Level.ERROR && (thrown != null || !ours)) {
                  Violation swallowed = new Violation("nothing is swallowed", line + ": " + thrown);
                  swallowed.initCause(thrown);
                  world.fail(swallowed);
                }
              });
    }

    @Override
    protected String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return ours || World.running().filter(World::isNarrated).isPresent();
    }

    @Override
    public boolean isWarnEnabled() {
      return isInfoEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
