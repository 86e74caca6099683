package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.DataObject;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.Packed;
import dev.braid.archive.format.Receipt;
import dev.braid.archive.format.TopicState;
import dev.braid.client.PageSink;
import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.history.StampedOffset;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SlicePages;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns receipts into manifests. It is the sink of whichever copier holds the receipts' lane. One
 * that has lost that lane needs no fence: it finds its manifest's number taken, or adds nothing.
 */
final class Keeper implements PageSink {
  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
  private static final int CONCURRENT_READS = 16;

  private final Archive archive;
  private final Supplier<Optional<Observation>> observations;
  private final Consumer<Manifest> written;
  private Manifest last;
  private SlicePages lastReceipts;

  /** When it last found another keeper's observations. Its own earlier ones may be older. */
  private long overtakenNanos = System.nanoTime();

  Keeper(
      Archive archive, Supplier<Optional<Observation>> observations, Consumer<Manifest> written) {
    this.archive = archive;
    this.observations = observations;
    this.written = written;
  }

  @Override
  public Runnable prepare(List<SlicePages> batch) {
    return () -> batch.forEach(this::keep);
  }

  private void keep(SlicePages part) {
    if (lastReceipts == null
        || lastReceipts.lane() != part.lane()
        || lastReceipts.to() != part.from()) {
      readNewest(); // Another keeper has had the receipts between.
    }
    requireGroup(part.group(), last.start().keeperGroup());
    List<Receipt> receipts =
        receiptsIn(part).stream()
            .gather(Gatherers.mapConcurrent(CONCURRENT_READS, this::verified))
            .toList();
    Optional<Observation> observation = observations.get();
    long millis = timeOf(part);
    Manifest next = next(receipts, observation, millis);
    while (isNews(next) && !add(next)) {
      readNewest();
      requireGroup(part.group(), last.start().keeperGroup());
      next = next(receipts, observation, millis);
    }
    if (isNews(next)) {
      last = next;
      written.accept(next);
    }
    lastReceipts = part;
  }

  private void readNewest() {
    Manifest newest = archive.newest();
    if (last != null && !newest.topic().equals(last.topic())) {
      overtakenNanos = System.nanoTime();
    }
    last = newest;
  }

  private boolean add(Manifest next) {
    ManifestWatch.requireStillIn(archive, last);
    return archive.add(next);
  }

  /** The cluster's stamp on the last receipt, so that a keeper's own clock dates nothing. */
  private long timeOf(SlicePages part) {
    List<Long> times = new ArrayList<>(List.of(last.timeMillis()));
    part.forEach(item -> times.add(item.decode(1).timeMillis()));
    return times.getLast();
  }

  /** An empty message only asks for the groups' progress to be saved. */
  private static List<Receipt> receiptsIn(SlicePages part) {
    List<Receipt> receipts = new ArrayList<>();
    part.forEach(
        item -> {
          byte[] value = item.decode(1).message().value();
          if (Packed.isIntact(value)) {
            receipts.add(Receipt.PACKED.unpack(value, "a receipt"));
          } else if (value.length > 0) {
            LOG.warn("ignoring offset {} of the receipts, which no copier sent", item.offset());
          }
        });
    return receipts;
  }

  /** A copier may have been given a copy of the bucket. */
  private Receipt verified(Receipt receipt) {
    if (receipt.equals(Receipt.ROLLED_BACK)) {
      throw Repeats.rolledBack(archive);
    }
    receipt.groups().forEach(group -> requireGroup(group, last.start().copiersGroup()));
    archive.require(receipt.object());
    return receipt;
  }

  private void requireGroup(int group, int expected) {
    if (group != expected) {
      throw Opening.groupChanged(archive);
    }
  }

  private boolean isNews(Manifest next) {
    return !next.objects().isEmpty() || !next.topic().equals(last.topic());
  }

  private Manifest next(List<Receipt> receipts, Optional<Observation> observation, long millis) {
    Offsets archived = Offsets.of(last.archived());
    List<DataObject> listed = new ArrayList<>();
    List<DataObject> repeated = new ArrayList<>();
    Set<StampedOffset> stamps = new LinkedHashSet<>(last.stamps());
    for (Receipt receipt : receipts) {
      DataObject object = receipt.object();
      stamps.addAll(receipt.stamps());
      repeated.add(object.withSpans(archived.passed(object.spans())));
      List<Span> fresh = new ArrayList<>();
      for (Span span : object.spans()) {
        if ((archived.lanes().contains(span.lane()) || !isLate(object))
            && follows(archived, span)) {
          fresh.addAll(archived.ahead(List.of(span)));
          archived.raise(span.lane(), span.range(), span.to());
        }
      }
      listed.add(object.withSpans(fresh));
    }
    repeated.forEach(new Repeats(archive, last, listed)::require);
    long number = last.number() + 1;
    TopicState topic =
        observation
            .filter(it -> it.beganAfter(overtakenNanos))
            .map(it -> it.update(last.topic(), archived, number))
            .orElse(last.topic());
    stamps.removeIf(
        it ->
            archived.rowsIn(it.lane(), Range.ALL).stream()
                .noneMatch(row -> row.offset() == it.next()));
    return new Manifest(
        last.start(), number, millis, listed, archived.rows(), topic, List.copyOf(stamps));
  }

  /**
   * Whether a lane may have been forgotten since its copier found it at the source. If none has,
   * that copier is given no manifest, and starts again.
   */
  private boolean isLate(DataObject object) {
    long since = object.writtenAfterManifest().orElse(last.number());
    return last.number() - since >= Observation.REMEMBER_MANIFESTS / 2;
  }

  /** False for the middle of a lane that is long retired, and so was archived whole. */
  private boolean follows(Offsets archived, Span span) {
    long reached = archived.lowest(span.lane(), span.range());
    if (reached < span.from()
        && (archived.lanes().contains(span.lane())
            || last.topic().listed().contains(span.lane()))) {
      throw new ArchiveException(
          archive
              + " has no receipt for "
              + new Span(span.lane(), span.range(), reached, span.from())
              + ", so it cannot go on. If its newest manifests were deleted, put them back;"
              + " or else start a new archive in another place");
    }
    return reached >= span.from();
  }
}
