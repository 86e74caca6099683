package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.log.store.OtherFormatException;
import dev.braid.log.store.Tail;
import dev.braid.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Applies committed entries in order, from memory or from disk, and takes a checkpoint as each
 * segment closes.
 */
final class Applier {
  private final Tail tail;
  private final Archive archive;
  private final StateMachine machine;
  private final Runnable onLoaded;
  private final Consumer<Entry> onUnreadable;
  private Point applied;
  private Members members;
  private long target;
  private boolean loading;
  private boolean stopped;

  /** Calls {@code onLoaded} whenever it has applied entries that it had to wait for. */
  Applier(
      Tail tail,
      Archive archive,
      StateMachine machine,
      Runnable onLoaded,
      Consumer<Entry> onUnreadable) {
    this.tail = tail;
    this.archive = archive;
    this.machine = machine;
    this.onLoaded = onLoaded;
    this.onUnreadable = onUnreadable;
    this.applied = archive.latest().point();
    this.members = archive.latest().members();
    try {
      machine.restore(archive.durable().state(), archive.latest().format());
    } catch (MalformedException unknown) {
      throw new OtherFormatException(
          "a checkpoint's state", archive.latest().format(), unknown.getMessage());
    }
  }

  Point applied() {
    return applied;
  }

  /** As of the last entry applied. */
  Members members() {
    return members;
  }

  /** The last membership known to be committed, then any that follows it in the log. */
  List<Members> views() {
    List<Members> views = new ArrayList<>(List.of(members));
    tail.entriesAfter(applied.index()).stream()
        .filter(entry -> entry.kind() == Entry.Kind.MEMBERS)
        .forEach(entry -> views.add(entry.members()));
    return List.copyOf(
        views.subList(Math.max(0, views.size() - 2), views.size())); // One change at a time.
  }

  boolean isDone() {
    return applied.index() >= target;
  }

  void applyUpTo(long commitIndex) {
    target = Math.max(target, commitIndex);
    while (!isDone() && !loading && !stopped) {
      Entry next = tail.entry(applied.index() + 1);
      if (next.frame() != null) {
        apply(next.frame());
      } else {
        loading = true;
        tail.load(next.index(), target, frames -> onFrames(next, frames));
      }
    }
    tail.release(applied.index());
  }

  private void onFrames(Entry first, List<byte[]> frames) {
    if (stopped) {
      return;
    } else if (frames.isEmpty()) {
      onUnreadable.accept(first);
      return;
    }
    frames.forEach(this::apply);
    loading = false;
    applyUpTo(target);
    onLoaded.run();
  }

  private void apply(byte[] frame) {
    Entry entry = tail.entry(applied.index() + 1);
    applied = entry.point();
    archive.onApplied(frame);
    if (entry.kind() == Entry.Kind.DATA) {
      try {
        machine.apply(entry, frame);
      } catch (MalformedException unknown) {
        throw entry.unreadable(frame, unknown.getMessage());
      }
    } else if (entry.kind() == Entry.Kind.MEMBERS) {
      members = entry.members();
    }
    if (entry.closes()) {
      archive.close(
          entry,
          members,
          machine.snapshot(entry.segment()),
          () -> {
            if (!stopped) {
              machine.onArchived(entry.segment());
            }
          });
    }
  }

  void stop() {
    stopped = true;
  }

  Optional<Point> settledAt() {
    return isDone() ? Optional.of(applied()) : Optional.empty();
  }
}
