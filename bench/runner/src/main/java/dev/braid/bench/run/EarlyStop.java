package dev.braid.bench.run;

import dev.braid.bench.history.Time;
import java.util.concurrent.CompletableFuture;

/**
 * Turns SIGINT and SIGTERM into a wish to stop a run, and keeps the JVM alive until the run has
 * judged what it has. Before it is armed there is nothing to judge, and they end the JVM at once.
 */
public final class EarlyStop implements AutoCloseable {
  private static final long FOR_LAST_WORDS = 300 * Time.MILLISECOND;

  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final boolean enabled;
  private volatile boolean armed;
  private volatile boolean asked;

  /** One that is not enabled is never armed. */
  public EarlyStop(boolean enabled) {
    this.enabled = enabled;
  }

  void arm() {
    if (enabled) {
      Runtime.getRuntime().addShutdownHook(new Thread(this::onSignal, "early stop"));
      armed = true;
    }
  }

  private void onSignal() {
    asked = true;
    if (!closed.isDone()) {
      closed.join();
      Time.sleep(FOR_LAST_WORDS);
    }
  }

  boolean isArmed() {
    return armed;
  }

  boolean isAsked() {
    return asked;
  }

  @Override
  public void close() {
    closed.complete(null);
  }
}
