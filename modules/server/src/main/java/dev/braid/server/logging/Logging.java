package dev.braid.server.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Sets up Logback: one line an event, on standard error. The property {@code braid.log} gives the
 * level, and {@code braid.log.NAME} that of one class or package.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String LEVEL = "braid.log";
  private static final String CONSOLE = "console";
  private static final Duration LAST_LINES_WAIT = Duration.ofSeconds(1);

  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    PatternLayoutEncoder lines = new PatternLayoutEncoder();
    lines.setContext(loggers);
    lines.setPattern("%date{yyyy-MM-dd_HH:mm:ss.SSS} %level %message%n");
    lines.start();
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setContext(loggers);
    console.setName(CONSOLE);
    console.setTarget("System.err");
    console.setEncoder(lines);
    console.start();

    Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(console);
    root.setLevel(Level.toLevel(System.getProperty(LEVEL), Level.INFO));
    loggers.getLogger("io.microraft").setLevel(Level.ERROR);
    // It warns on a machine with no network card, of an ID that Braid never uses.
    loggers.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    for (String property : System.getProperties().stringPropertyNames()) {
      if (property.startsWith(LEVEL + ".")) {
        loggers
            .getLogger(property.substring(LEVEL.length() + 1))
            .setLevel(Level.toLevel(System.getProperty(property), Level.INFO));
      }
    }
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** From now on, no thread that logs waits for whoever reads standard error. */
  public static void neverBlock() {
    Logger root = loggers().getLogger(Logger.ROOT_LOGGER_NAME);
    Appender<ILoggingEvent> console = root.getAppender(CONSOLE);
    DroppingAppender queue = new DroppingAppender();
    queue.setContext(loggers());
    queue.addAppender(console);
    queue.start();
    root.detachAppender(console);
    root.addAppender(queue);
  }

  /** Writes what is queued and then runs {@code lastLine}, unless standard error is blocked. */
  public static void finish(Runnable lastLine) {
    try {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                loggers().stop();
                lastLine.run();
              })
          .join(LAST_LINES_WAIT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs a task, and drops what this thread logs meanwhile. */
  public static void silently(Runnable task) {
    Thread silenced = Thread.currentThread();
    TurboFilter filter =
        new TurboFilter() {
          @Override
          public FilterReply decide(
              Marker marker,
              Logger logger,
              Level level,
              String text,
              Object[] values,
              Throwable e) {
            return Thread.currentThread() == silenced ? FilterReply.DENY : FilterReply.NEUTRAL;
          }
        };
    loggers().addTurboFilter(filter);
    try {
      task.run();
    } finally {
      loggers().getTurboFilterList().remove(filter);
    }
  }

  private static LoggerContext loggers() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }
}
