package dev.braid.client;

import dev.braid.client.core.producer.SealRehearsal;
import dev.braid.net.Preload;
import dev.braid.protocol.Invariant;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/** Readies a process that carries messages for its first sale, in the background. */
final class WarmUp {
  private static final AtomicBoolean BEGUN = new AtomicBoolean();

  private WarmUp() {}

  static void beginOnce() {
    if (!BEGUN.getAndSet(true)) {
      LoggerFactory.getILoggerFactory(); // It complains if two threads start it at once.
      // It may first be needed on a full heap, and a class that fails to start then never does.
      var unused = new SendException(null, SendException.Outcome.UNKNOWN, "");
      Thread thread = new Thread(WarmUp::run, "braid-rehearsal");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static void run() {
    Preload.packagesOf(Invariant.class, Preload.class, Braid.class);
    SealRehearsal.play();
  }
}
