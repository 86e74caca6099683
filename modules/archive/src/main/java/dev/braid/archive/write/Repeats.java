package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.DataObject;
import dev.braid.archive.format.Manifest;
import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

  /** Two histories of a lane differ from some offset on, so its last repeat speaks for the rest. */
  void require(DataObject repeated) {
    Map<Long, Page.Item> latest = new HashMap<>();
    for (Page.Item item : repeated.read(archive)) {
      latest.merge(item.lane(), item, (a, b) -> a.offset() > b.offset() ? a : b);
    }
    for (Page.Item item : latest.values()) {
      if (objectOf(item).isEmpty()) {
        long first =
            archive.firstManifest(last.number(), it -> Offsets.of(it.archived()).hasPassed(item));
        known.addAll(archive.manifest(Math.min(first, last.number()), last).objects());
      }
      // There is none if it has expired.
      if (objectOf(item).filter(it -> !has(it, item)).isPresent()) {
        throw rolledBack(archive);
      }
    }
  }

  private boolean has(DataObject object, Page.Item item) {
    return object.read(archive).stream()
        .map(Fingerprint::of)
        .anyMatch(Fingerprint.of(item)::equals);
  }

  /** The one that covers the message's place, with only that counting. */
  private Optional<DataObject> objectOf(Page.Item item) {
    long position = Records.position(item.record(), 0, item.record().length);
    Span place = new Span(item.lane(), Range.only(position), item.offset(), item.offset() + 1);
    return known.stream()
        .filter(
            object ->
                object.spans().stream()
                    .anyMatch(
                        it -> it.lane() == item.lane() && it.contains(position, item.offset())))
        .findFirst()
        .map(it -> it.withSpans(List.of(place)));
  }
}
