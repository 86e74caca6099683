package dev.braid.archive.read;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.DataObject;
import dev.braid.archive.format.Index;
import dev.braid.archive.format.Manifest;
import dev.braid.history.Query;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the objects that may hold a range of positions in a span of time, in the archive's order.
 */
public final class ObjectSearch {
  private static final int CONCURRENT_READS = 16;
  private static final long EVERY_SLOT = -1;

  /** The wanted part of one object. With none, it only shows how far the search has come. */
  public record Found(long manifest, Optional<DataObject> object) {}

  /** Some manifests, which one index covers or none does. */
  private record Run(long first, long last, Optional<Index> index) {}

  private final Archive archive;
  private final Manifest newest;
  private final Range range;
  private final Query times;

  /** The range is of one key, or else it is searched without the indexes. */
  public ObjectSearch(Archive archive, Manifest newest, Range range, Query times) {
    this.archive = archive;
    this.newest = newest;
    this.range = range;
    this.times = times;
  }

  /** From the first of these manifests to the last. It reads a little ahead of its consumer. */
  public Stream<Found> in(long first, long last) {
    return runs(first, last).stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_READS, this::slotsIn))
        .flatMap(List::stream)
        .gather(
            Gatherers.mapConcurrent(CONCURRENT_READS, it -> objectsIn(it.getKey(), it.getValue())))
        .flatMap(List::stream);
  }

  private List<Run> runs(long first, long last) {
    List<Run> runs = new ArrayList<>();
    long next = first;
    for (Index index : archive.indexes()) {
      if (index.lastManifest() >= next && Math.max(next, index.firstManifest()) <= last) {
        addUnindexed(runs, next, index.firstManifest() - 1);
        runs.add(
            new Run(
                Math.max(next, index.firstManifest()),
                Math.min(last, index.lastManifest()),
                Optional.of(index)));
        next = index.lastManifest() + 1;
      }
    }
    addUnindexed(runs, next, last);
    return runs;
  }

  private static void addUnindexed(List<Run> runs, long first, long last) {
    for (long from = first; from <= last; from += Index.MOST_MANIFESTS) {
      runs.add(new Run(from, Math.min(last, from + Index.MOST_MANIFESTS - 1), Optional.empty()));
    }
  }

  /** As {@link Index#find} gives them. */
  private List<Map.Entry<Long, Long>> slotsIn(Run run) {
    TreeMap<Long, Long> slots = new TreeMap<>(Map.of(run.last, 0L));
    if (run.index.stream().allMatch(it -> times.overlaps(it.oldestMillis(), it.newestMillis()))) {
      if (run.index.isPresent() && range.isWithinOneKey()) {
        slots.putAll(run.index.get().find(archive, range));
      } else {
        LongStream.rangeClosed(run.first, run.last).forEach(it -> slots.put(it, EVERY_SLOT));
      }
    }
    return List.copyOf(slots.subMap(run.first, run.last + 1).entrySet());
  }

  private List<Found> objectsIn(long manifest, long slots) {
    List<DataObject> objects =
        slots == 0 ? List.of() : archive.manifest(manifest, newest).objects();
    List<Found> found =
        IntStream.range(0, objects.size())
            .filter(i -> ((slots >>> (i % Index.OBJECT_SLOTS)) & 1) == 1)
            .mapToObj(i -> objects.get(i).within(range))
            .filter(
                it -> !it.spans().isEmpty() && times.overlaps(it.oldestMillis(), it.newestMillis()))
            .map(it -> new Found(manifest, Optional.of(it)))
            .toList();
    return found.isEmpty() ? List.of(new Found(manifest, Optional.empty())) : found;
  }
}
