package dev.braid.log.replica;

import dev.braid.log.Partner;
import dev.braid.log.Point;
import dev.braid.log.store.Entry;
import dev.braid.log.store.OtherFormatException;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.Recovery.SavedEpochs;
import dev.braid.log.store.SmallFile;
import dev.braid.log.store.Tail;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.port.Memos;
import java.util.List;
import java.util.Optional;

/**
 * What a replica has synced, noted in its machine's memory. A paused process may go on because its
 * memory shows that its disk is not an old copy, and a memo shows the next process the same.
 *
 * <p>There is one only while the disk names a {@link Partner}, and has all that the replica ever
 * acknowledged. It is written after the disk, and before anything that depends on the disk is sent.
 */
final class Memo {
  /**
   * What a disk must have.
   *
   * @param epochFiles the last that was synced, and those that were on their way to the disk
   * @param term may not have been synced, so it is adopted and not compared
   */
  private record Note(List<SavedEpochs> epochFiles, int term, Point synced) {}

  private static final Codec<Note> CODEC = Codec.of(Note.class);

  private final Memos memos;
  private final String folder;
  private final DiskTrust trust;
  private List<SavedEpochs> epochFiles = List.of();

  /** Null until the log has been read. */
  private Tail tail;

  /** Null while there is no memo. */
  private Note note;

  private boolean loaded;

  Memo(Memos memos, String folder, DiskTrust trust) {
    this.memos = memos;
    this.folder = folder;
    this.trust = trust;
  }

  /** Takes over the last process's memo if the disk has all that it names, or else erases it. */
  void load(Recovery recovery) {
    if (loaded) {
      return;
    }
    loaded = true;
    note = memos.read(folder).flatMap(Memo::decode).filter(it -> fits(it, recovery)).orElse(null);
    if (note == null) {
      erase();
    }
  }

  private static Optional<Note> decode(byte[] bytes) {
    try {
      return SmallFile.decode(CODEC, bytes);
    } catch (OtherFormatException ofALaterRelease) {
      return Optional.empty();
    }
  }

  private static boolean fits(Note found, Recovery recovery) {
    return recovery.checkpoint().isPresent()
        && recovery.epochFile().filter(found.epochFiles::contains).isPresent()
        && !recovery.last().isBehind(found.synced);
  }

  boolean canBeKept() {
    return memos.areKept();
  }

  /** If so, the disk is not an old copy. */
  boolean exists() {
    return note != null && !trust.isMarked();
  }

  /** No lower than any in which this replica has voted; or 0, with no memo. */
  int term() {
    return note == null ? 0 : note.term;
  }

  void follow(Tail opened) {
    tail = opened;
  }

  /** Begins one if it may. A disk that is below its floor may lack what was acknowledged. */
  void begin(RestartCheck check) {
    if (note == null && isAllowed()) {
      synced().filter(check::isCoveredBy).ifPresent(this::write);
    }
  }

  /** Call before a version of the file is written, and again once it is synced. */
  void onEpochFiles(List<SavedEpochs> versions) {
    epochFiles = versions;
    if (note != null) {
      rewrite();
    }
  }

  /** Call before anything is sent, or applied. */
  void update() {
    if (note != null
        && tail != null
        && (tail.durableIndex() != note.synced.index()
            || !tail.holds(note.synced)
            || tail.term() > note.term
            || trust.isMarked())) {
      rewrite();
    }
  }

  void erase() {
    note = null;
    memos.erase(folder);
  }

  private void rewrite() {
    if (isAllowed()) {
      write(synced().orElse(note.synced));
    } else {
      erase();
    }
  }

  private boolean isAllowed() {
    Optional<Partner> partner =
        epochFiles.isEmpty() ? Optional.empty() : epochFiles.getFirst().partner();
    return partner.isPresent()
        && !trust.isMarked()
        && epochFiles.stream().allMatch(it -> needs(it, partner.get()));
  }

  /** A pledge against the partner would let a copy of the disk rejoin without it. */
  private static boolean needs(SavedEpochs file, Partner partner) {
    return file.partner().equals(Optional.of(partner))
        && file.bonds().stream().noneMatch(it -> it.against().equals(partner.id()));
  }

  private Optional<Point> synced() {
    if (tail == null) {
      return Optional.empty();
    }
    return tail.durableIndex() == tail.last().index()
        ? Optional.of(tail.last())
        : Optional.ofNullable(tail.entry(tail.durableIndex())).map(Entry::point);
  }

  private void write(Point synced) {
    note = new Note(epochFiles, Math.max(term(), tail == null ? 0 : tail.term()), synced);
    memos.write(folder, SmallFile.encode(CODEC, note));
  }
}
