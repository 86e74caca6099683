package dev.braid.client;

import dev.braid.api.Braid;
import dev.braid.client.core.producer.SealRehearsal;
import dev.braid.net.Preload;
import dev.braid.protocol.Invariant;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Loads and links the client's classes in the background, so that the first split does not stall on
 * that.
 */
final class WarmUp {
  private static final AtomicBoolean BEGUN = new AtomicBoolean();

  private WarmUp() {}

  static void beginOnce() {
    if (!BEGUN.getAndSet(true)) {
      LoggerFactory.getILoggerFactory(); // It complains if two threads start it at once.
      Thread thread = new Thread(WarmUp::run, "braid-rehearsal");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static void run() {
    Preload.packagesOf(Invariant.class, Preload.class, Braid.class, BraidClient.class);
    SealRehearsal.play();
  }
}
