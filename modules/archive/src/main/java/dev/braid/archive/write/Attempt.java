package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Identity;
import dev.braid.archive.format.Index;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.Receipt;
import dev.braid.archive.names.NameCarrier;
import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Copier;
import dev.braid.client.PageSink;
import dev.braid.client.Producer;
import dev.braid.history.ArchiveNames;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.SlicePages;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's part in an archive, until anything fails: a copier of the topic, a keeper that
 * works whenever it is given the receipts, and the producer between them.
 */
final class Attempt implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);
  private static final String NAME = "braid archive, process " + ProcessHandle.current().pid();

  /**
   * A slice whose progress stands for 500 ms delays merges, so this leaves most for the manifest.
   */
  private static final Copier.Options COPIER = new Copier.Options(NAME, Duration.ofMillis(200), 6);

  private static final Copier.Options KEEPER = new Copier.Options(NAME, Duration.ZERO, 1);
  private static final Duration MANIFEST_SPACING = Duration.ofMillis(335);
  private static final Duration TICK = Duration.ofSeconds(1);

  private static final Duration INDEXER_PAUSE = Duration.ofMinutes(1);

  /** A restore reads the messages since the last, and each asks every log for all its names. */
  private static final Duration NAMES_PERIOD = Duration.ofMinutes(10);

  private final Archive archive;
  private final NameCarrier carrier;
  private final Admin admin;
  private final Producer receipts;
  private final Indexer indexer;
  private final ManifestWatch manifests;
  private final RollbackWatch rollbacks;
  private final List<Copier> copiers;
  private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();
  private CompletableFuture<?> indexing = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> watching = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> following = CompletableFuture.completedFuture(null);

  Attempt(Braid braid, Archive archive, Opening.Opened opened, RollbackWatch rollbacks) {
    Identity identity = opened.newest().start().identity();
    ArchiveNames names = ArchiveNames.of(archive.topic(), identity.id());
    this.archive = archive;
    this.manifests = new ManifestWatch(archive, opened.newest());
    this.rollbacks = rollbacks;
    this.admin = braid.admin();
    this.indexer = new Indexer(archive, Index.MOST_MANIFESTS);
    this.receipts = braid.producer(names.receipts());
    Observer observer =
        new Observer(() -> Observation.take(admin, identity), background, System::nanoTime);
    this.copiers =
        List.of(
            braid.copier(opened.topic(), names.group(), COPIER, new Uploader()),
            braid.copier(
                names.receipts(),
                names.group(),
                KEEPER,
                spaced(new Keeper(archive, () -> Optional.of(observer.recent()), this::index))));
    int group = opened.newest().start().copiersGroup();
    this.carrier = new NameCarrier(admin, identity.topic(), group, NAMES_PERIOD, this::namesSink);
  }

  private Consumer<PassedNames> namesSink() {
    long through = archive.lastManifest();
    return names -> archive.add(new Archive.Names(through, archive.lastManifest()), names);
  }

  /** Returns once it has been told to stop, and throws whatever fails first. */
  void runUntil(CompletableFuture<Void> stop) {
    CompletableFuture<?> ended =
        CompletableFuture.anyOf(stop, copiers.getFirst().stopped(), copiers.getLast().stopped());
    Thread waiting = Thread.currentThread();
    var _ = ended.whenComplete((_, _) -> LockSupport.unpark(waiting));
    while (!ended.isDone()) {
      send(new byte[0]); // The keeper saves the groups' progress even when nothing is copied.
      watch();
      follow();
      if (!ended.isDone()) {
        LockSupport.parkNanos(TICK.toNanos());
      }
    }
    ended.join();
    copiers.forEach(Copier::close);
  }

  private final class Uploader implements PageSink {
    @Override
    public Runnable prepare(List<SlicePages> batch) {
      Receipt receipt = Receipt.write(archive, batch, manifests.newest());
      return () -> {
        if (rollbacks.findsBefore(batch, admin)) {
          send(Receipt.PACKED.pack(Receipt.ROLLED_BACK));
          throw Repeats.rolledBack(archive);
        }
        LateBatches.refuse(admin, batch);
        manifests.expect(receipt.object());
        send(Receipt.PACKED.pack(receipt));
      };
    }

    @Override
    public boolean wantsSmallBatches() {
      return true;
    }

    @Override
    public void awaitSafe(List<SlicePages> batch) {
      manifests.awaitNext();
    }
  }

  /** Copiers wait for a manifest, so the keeper pauses after each, and not before. */
  private static PageSink spaced(Keeper keeper) {
    return batch ->
        () -> {
          long nextAt = System.nanoTime() + MANIFEST_SPACING.toNanos();
          keeper.prepare(batch).run();
          while (nextAt - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(nextAt - System.nanoTime());
          }
        };
  }

  private void follow() {
    if (following.isDone()) {
      following.join();
      following = CompletableFuture.runAsync(manifests::catchUp, background);
    }
  }

  private void watch() {
    if (watching.isDone()) {
      Runnable turn =
          () -> {
            if (rollbacks.findsInTurn(admin)) {
              send(Receipt.PACKED.pack(Receipt.ROLLED_BACK));
            }
          };
      watching =
          CompletableFuture.runAsync(turn, background)
              .exceptionally(failure -> warn("an archived message cannot be compared", failure));
    }
  }

  private void send(byte[] receipt) {
    receipts.send(Message.of("receipts", "", receipt)).join();
  }

  private void index(Manifest newest) {
    if (indexing.isDone()) {
      Executor later =
          CompletableFuture.delayedExecutor(INDEXER_PAUSE.toSeconds(), TimeUnit.SECONDS);
      indexing =
          CompletableFuture.runAsync(() -> indexer.catchUp(newest), background)
              .exceptionallyCompose(
                  failure -> {
                    warn("the archive is not being indexed", failure);
                    return CompletableFuture.runAsync(() -> {}, later);
                  });
    }
  }

  private Void warn(String what, Throwable failure) {
    if (!background.isShutdown()) {
      LOG.warn("{}: {}", what, failure.getCause().getMessage());
    }
    return null;
  }

  /** As a crash would. */
  @Override
  public void close() {
    copiers.forEach(Copier::abort);
    carrier.close();
    receipts.abort();
    background.shutdownNow();
  }
}
