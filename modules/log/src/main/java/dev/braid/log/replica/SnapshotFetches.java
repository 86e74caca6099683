package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.model.ReplicaId;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A replica's copying of a peer's checkpoint. At most one is under way. */
final class SnapshotFetches {
  private final ReplicaContext context;
  private final ReplicaFolder folder;
  private final StateMachine machine;
  private final Consumer<Checkpoint> onFetched;

  /** Null unless one is under way. */
  private SnapshotFetcher fetcher;

  SnapshotFetches(
      ReplicaContext context,
      ReplicaFolder folder,
      StateMachine machine,
      Consumer<Checkpoint> onFetched) {
    this.context = context;
    this.folder = folder;
    this.machine = machine;
    this.onFetched = onFetched;
  }

  void beginIfIdle(ReplicaId source, Optional<OpenLog> own) {
    if (fetcher == null) {
      Predicate<Checkpoint> isWanted = it -> own.isEmpty() || own.get().lacks(it);
      long windowBytes = machine.bufferBytes(CopyWindow.MOST_BYTES);
      fetcher =
          new SnapshotFetcher(context, folder, source, own, windowBytes, isWanted, this::onEnded);
    }
  }

  private void onEnded(Optional<Checkpoint> checkpoint) {
    fetcher = null;
    checkpoint.ifPresent(onFetched);
  }

  boolean isUnderWay() {
    return fetcher != null;
  }

  /** Only while one is under way. */
  String describe() {
    return fetcher.describe();
  }

  void receive(ReplicaId from, LogMessage.Fetched answer) {
    if (fetcher != null) {
      fetcher.receive(from, answer);
    }
  }

  void tick() {
    if (fetcher != null) {
      fetcher.tick();
    }
  }

  void cancel() {
    if (fetcher != null) {
      fetcher.cancel();
      fetcher = null;
    }
  }
}
