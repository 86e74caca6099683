package dev.braid.archive.read;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Manifest;
import dev.braid.history.Archived;
import dev.braid.history.Bookmark;
import dev.braid.history.Offsets;
import dev.braid.history.Receiver;
import dev.braid.protocol.model.Range;
import java.util.Collections;
import java.util.List;

/** The archive behind one read of a running cluster. It may be an old copy. */
public final class ArchiveBehind implements Archived {
  private final Archive archive;
  private final Bookmark bookmark;
  private final Receiver receiver;
  private Manifest reached;

  public ArchiveBehind(Archive archive, Bookmark bookmark, Receiver receiver) {
    this.archive = archive;
    this.bookmark = bookmark;
    this.receiver = receiver;
  }

  @Override
  public boolean catchUp() {
    reached = archive.newest();
    return ArchiveReader.read(archive, reached, bookmark, receiver);
  }

  /** A parent is archived whole before its child is begun, and before it is retired. */
  @Override
  public boolean hasGiven(List<Long> parents, long child, Range range) {
    List<Long> listed = reached.topic().listed();
    return Offsets.of(reached.archived()).lowest(child, range) > 0
        || (listed.contains(child) && Collections.disjoint(listed, parents));
  }

  @Override
  public String toString() {
    return archive.toString();
  }
}
