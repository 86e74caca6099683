package dev.braid.log.store;

import dev.braid.log.Epochs;
import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.Segment;
import dev.braid.protocol.port.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The log in a stopped replica's folder, which it only reads. It has every entry there, committed
 * or not: the last ones may have been acknowledged before this replica heard of it.
 */
public final class StoredLog {
  private final int log;
  private final Files files;
  private final Recovery recovery;

  public StoredLog(int log, int node, Files files) {
    this.log = log;
    this.files = files;
    // Until a segment has closed, the checkpoint holds nothing that its entries need.
    boolean isYoung = files.size(Segment.logFile(1)) > 0 && Segment.indexedIn(files).isEmpty();
    this.recovery =
        new Recovery(
            log, node, files, Optional.of(Checkpoint.genesis(List.of())).filter(_ -> isYoung));
  }

  /** Without one, it has no entries. */
  public Optional<Checkpoint> checkpoint() {
    return recovery.checkpoint();
  }

  /** The closed ones. */
  public List<Segment> segments() {
    return checkpoint().map(Checkpoint::segments).orElseGet(() -> Segment.indexedIn(files));
  }

  public Point last() {
    return checkpoint().isEmpty() ? Point.START : recovery.last();
  }

  /** How far its own entries show it to be committed. */
  public long commitIndex() {
    long closed = checkpoint().map(it -> it.point().index()).orElse(0L);
    return recovery.entries().stream().mapToLong(Entry::commitIndex).reduce(closed, Math::max);
  }

  /** The last membership known to be committed, then any that follow it. */
  public List<Members> views() {
    List<Members> views = new ArrayList<>(checkpoint().map(Checkpoint::members).stream().toList());
    long committed = commitIndex();
    for (Entry entry : recovery.entries()) {
      if (entry.kind() == Entry.Kind.MEMBERS) {
        views.removeIf(_ -> entry.index() <= committed);
        views.add(entry.members());
      }
    }
    return views;
  }

  public List<Epochs.Latest> epochs() {
    return recovery.epochs();
  }

  /** Whether the folder has entries that cannot be reached, past damage or without a checkpoint. */
  public boolean isCutShort() {
    return checkpoint().isEmpty() ? recovery.isDamaged() : recovery.hasLostSynced();
  }

  /** Whether nothing shows that it lacks an entry which it acknowledged. */
  public boolean isIntact() {
    return checkpoint().isPresent() && !recovery.isDamaged() && !recovery.remembersLoss();
  }

  /** Whether it ends in bytes that are no entry. A power cut leaves those, and so may damage. */
  public boolean isTorn() {
    return recovery.isTorn();
  }

  /** Whether it ends with a segment, as it also would if the next one's file had been lost. */
  public boolean endsClosed() {
    return recovery.entries().isEmpty() || recovery.entries().getLast().closes();
  }

  /** Whether it has heard of a term of which it has no entry. Each leader begins with one. */
  public boolean hasLaterTerm() {
    return recovery.term() > last().term();
  }

  /** Gives each whole entry of the open segments, with its frame, whatever lies between them. */
  public void scan(Consumer<Entry> each) {
    int first =
        checkpoint()
            .map(Checkpoint::nextSegment)
            .orElseGet(() -> segments().stream().mapToInt(Segment::end).max().orElse(1));
    StrandedEntries entries = new StrandedEntries(recovery, files);
    files.list().stream()
        .filter(name -> name.matches("\\d+\\.log") && name.compareTo(Segment.logFile(first)) >= 0)
        .forEach(name -> entries.scan(name, each));
  }

  /** Gives each entry after the checkpoint, with its frame. */
  public void replay(BiConsumer<Entry, byte[]> each) {
    for (Entry entry : recovery.entries()) {
      Optional<byte[]> frame = entry.read(log, files);
      if (frame.isEmpty()) {
        throw new IllegalStateException(
            "entry %d of log %d could be read once, and not again: copy the folder to a sound disk first"
                .formatted(entry.index(), log));
      }
      each.accept(entry, frame.get());
    }
  }
}
