package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Identity;
import dev.braid.archive.store.StoreException;
import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.client.SendException;
import dev.braid.protocol.wire.Problem;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a topic's archive up to date, with any others that do. After a failure of the store or the
 * cluster it gives up its slices, and starts again once both answer.
 */
public final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  private Archiver() {}

  /** Runs until it is told to stop. It throws if it cannot start, or if no retry could help. */
  public static void run(Braid braid, Archive archive, CompletableFuture<Void> stop) {
    RollbackWatch rollbacks = new RollbackWatch();
    AtomicReference<Identity> identity = new AtomicReference<>();
    Retries.run(
        "archiving " + archive.topic(),
        stop,
        Archiver::mayPass,
        started -> {
          Opening.Opened opened =
              identity.get() == null
                  ? Opening.open(braid.admin(), archive)
                  : Opening.reopen(braid.admin(), archive, identity.get());
          identity.set(opened.newest().start().identity());
          try (Attempt attempt = new Attempt(braid, archive, opened, rollbacks)) {
            started.run();
            LOG.info("archiving {} to {}", archive.topic(), archive);
            attempt.runUntil(stop);
          }
        });
  }

  private static boolean mayPass(Throwable failure) {
    return switch (failure) {
      case StoreException _ -> true;
      case SendException it -> it.isRetriable() || it.outcome() == SendException.Outcome.UNKNOWN;
      case BraidException it ->
          it.code() == Problem.Code.UNAVAILABLE || it.code() == Problem.Code.OVERTAKEN;
      default -> false;
    };
  }
}
