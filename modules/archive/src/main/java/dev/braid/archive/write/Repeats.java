package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.DataObject;
import dev.braid.archive.format.Manifest;
import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that what a manifest leaves out as repeated is in the archive, and not just its offset.
 */
final class Repeats {
  private final Archive archive;
  private final Manifest last;

  /** Those of the next manifest, and of any earlier ones that have been read. */
  private final List<DataObject> known;

  Repeats(Archive archive, Manifest last, List<DataObject> next) {
    this.archive = archive;
    this.last = last;
    this.known = new ArrayList<>(next);
    known.addAll(last.objects());
  }

  static ArchiveException rolledBack(Archive archive) {
    return new ArchiveException(
        "the cluster has gone back, and lost messages that "
            + archive
            + " has. Keep it for reading those, and start a new archive in another place");
  }

  /** Each of a lane's ranges may have been archived from another history, so it checks them all. */
  void require(DataObject repeated) {
    List<Page.Item> rest = new ArrayList<>(repeated.read(archive));
    while (!rest.isEmpty()) {
      Page.Item item = Collections.max(rest, Comparator.comparingLong(Page.Item::logTimeMillis));
      Optional<DataObject> object = objectOf(item).or(() -> search(item));
      if (object.isEmpty()) {
        long expiredMillis = archive.expired().newestMillis();
        if (!rest.removeIf(it -> Era.timeOfDay(it.logTimeMillis()) <= expiredMillis)) {
          throw rolledBack(archive);
        }
        continue;
      }
      var byLane = object.get().spans().stream().collect(Collectors.groupingBy(Span::lane));
      var inIt =
          rest.stream()
              .collect(
                  Collectors.partitioningBy(
                      it -> DataObject.isIn(byLane.getOrDefault(it.lane(), List.of()), it)));
      Set<Stored> stored =
          object.get().read(archive).stream().map(Stored::of).collect(Collectors.toSet());
      if (!inIt.get(true).stream().map(Stored::of).allMatch(stored::contains)) {
        throw rolledBack(archive);
      }
      rest = new ArrayList<>(inIt.get(false));
    }
  }

  private record Stored(long lane, long offset, MessageId id) {
    static Stored of(Page.Item it) {
      return new Stored(it.lane(), it.offset(), Records.id(it.record(), 0, it.record().length));
    }
  }

  /** There is none if it has expired. */
  private Optional<DataObject> search(Page.Item item) {
    long first =
        archive.firstManifest(last.number(), it -> Offsets.of(it.archived()).hasPassed(item));
    known.addAll(archive.manifest(Math.min(first, last.number()), last).objects());
    return objectOf(item);
  }

  /** The one that covers the message's place. */
  private Optional<DataObject> objectOf(Page.Item item) {
    return known.stream().filter(it -> DataObject.isIn(it.spans(), item)).findFirst();
  }
}
