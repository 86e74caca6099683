package dev.braid.archive.read;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.DataObject;
import dev.braid.archive.format.Manifest;
import dev.braid.history.Bookmark;
import dev.braid.history.LiveReader;
import dev.braid.history.Offsets;
import dev.braid.history.Query;
import dev.braid.history.Receiver;
import dev.braid.history.StampedOffset;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Reads a query's messages from an archive, each once and each sub-key in order. It leaves its
 * bookmark where a {@link LiveReader} can go on.
 */
public final class ArchiveReader {
  /** For one key. A whole topic's objects take 8 MB and more of the heap each. */
  private static final int CONCURRENT_READS = 16;

  private static final int CONCURRENT_WHOLE_READS = 4;

  private record Read(long manifest, List<Page.Item> items, List<StampedOffset> stamps) {}

  private final Bookmark bookmark;
  private final Receiver receiver;
  private final long first;
  private final long last;

  /** How many wanted messages the bookmark's manifest has had. */
  private long seen;

  private ArchiveReader(Bookmark bookmark, Receiver receiver, long last) {
    this.bookmark = bookmark;
    this.receiver = receiver;
    this.first = bookmark.manifest();
    this.last = last;
  }

  /** Gives what lies between the bookmark and the newest manifest. False if it was told to stop. */
  public static boolean read(Archive archive, Bookmark bookmark, Receiver receiver) {
    return read(archive, archive.newest(), bookmark, receiver);
  }

  static boolean read(Archive archive, Manifest newest, Bookmark bookmark, Receiver receiver) {
    passExpired(archive, newest, bookmark, receiver);
    if (bookmark.manifest() > newest.number() + (bookmark.inManifest() == 0 ? 1 : 0)) {
      throw new IllegalArgumentException(
          "the bookmark is beyond the end of " + archive + ", which may be an old copy");
    }
    var reader = new ArchiveReader(bookmark, receiver, newest.number());
    Query query = bookmark.query();
    boolean finished =
        new ObjectSearch(archive, newest, query.range(), query)
            .in(reader.first, reader.last)
            .gather(
                Gatherers.mapConcurrent(
                    query.key().isPresent() ? CONCURRENT_READS : CONCURRENT_WHOLE_READS,
                    it ->
                        new Read(
                            it.manifest(),
                            it.object().map(object -> object.read(archive)).orElse(List.of()),
                            it.object().map(DataObject::stamps).orElse(List.of()))))
            .allMatch(reader::give);
    if (finished && reader.first <= reader.last) {
      bookmark.moveTo(reader.last + 1, 0);
      bookmark.given().raise(newest.archived());
      bookmark.noteArchived(newest.stamps());
    }
    return finished;
  }

  private static void passExpired(
      Archive archive, Manifest newest, Bookmark bookmark, Receiver receiver) {
    Archive.Expired expired = archive.expired();
    Manifest.Start start = newest.start();
    boolean isNew = bookmark.bindTo(start.identity().clusterId(), start.identity().topic());
    if (isNew) {
      bookmark.noteDropped(Math.max(start.droppedMillis(), expired.newestMillis()));
    } else if (!bookmark.hasAnArchive()
        && start.droppedMillis() > bookmark.droppedMillis()
        && start.droppedMillis() >= bookmark.query().fromMillis()
        && !hasReachedItsStart(expired.manifests(), archive, newest, bookmark)) {
      throw new IllegalArgumentException(
          "the bookmark was made without the archive, and its next messages may have expired"
              + " before that began: go on with --archive '', or use a new bookmark");
    }
    bookmark.bindToArchive(start.identity().id());
    if (bookmark.manifest() < expired.manifests()) {
      if (!isNew
          && expired.newestMillis() >= bookmark.query().fromMillis()
          && !hasGivenBefore(expired.manifests(), archive, newest, bookmark)) {
        receiver.onMissing("manifests " + bookmark.manifest() + " to " + (expired.manifests() - 1));
        bookmark.noteDropped(expired.newestMillis());
      }
      bookmark.moveTo(expired.manifests(), 0);
    }
  }

  /**
   * The time of an archive's start is the latest of all its lanes, so only offsets tell whether one
   * bookmark has missed anything. A first manifest may still list a lane that it is too late for.
   */
  private static boolean hasReachedItsStart(
      long oldest, Archive archive, Manifest newest, Bookmark bookmark) {
    Set<Long> archived = Offsets.of(newest.archived()).lanes();
    return oldest <= newest.number()
        && bookmark.hasGiven(
            archive.manifest(oldest, newest).archived(),
            it -> archived.contains(it) || newest.topic().listed().contains(it));
  }

  /** Whether the cluster gave it all that it wants of the manifests before one that is left. */
  private static boolean hasGivenBefore(
      long number, Archive archive, Manifest newest, Bookmark bookmark) {
    if (number > newest.number()) {
      return false; // An expiry has overtaken this read.
    }
    Manifest oldest = archive.manifest(number, newest);
    return bookmark.hasGiven(
        oldest.archived(),
        it -> oldest.topic().listed().contains(it) || newest.topic().listed().contains(it));
  }

  private boolean give(Read read) {
    read.stamps.forEach(bookmark::requireSameAs);
    if (read.manifest > bookmark.manifest()) {
      bookmark.moveTo(read.manifest, 0);
      seen = 0;
    }
    double share = (double) (read.manifest - first) / (last + 1 - first);
    for (Page.Item item : read.items) {
      Delivery delivery = item.decode(1);
      if (bookmark.query().matches(delivery)
          && ++seen > bookmark.inManifest()
          && !bookmark.given().hasPassed(item)) {
        if (!receiver.wantsMore(share)) {
          return false;
        }
        receiver.onMessage(delivery);
        bookmark.moveTo(read.manifest, seen);
      }
    }
    return receiver.wantsMore(share);
  }
}
