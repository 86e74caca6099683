package dev.braid.archive.mirror;

import dev.braid.client.Admin;
import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.StandbyWrite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Finds how much of each standby lane its source has dropped. The standby must keep the rest, since
 * a group that is created or sought may be owed it. See journal/bugs/promotion-skips-expired.md.
 */
final class Retained {
  private static final int CONCURRENT_CALLS = 16;

  /** A standby lane that lacks messages, and all that a search of it depends on. */
  private record Behind(long end, List<Span> kept) {}

  /** Messages of a standby lane below this offset were saved at the source before this time. */
  private record Dated(long sourceMillis, long offset) {}

  private final Admin source;
  private final Admin standby;
  private final Samples samples;

  /** By source lane. One is asked again only after a trim. */
  private final Map<Long, LaneExtent> extents = new HashMap<>();

  // By standby lane.
  private final Map<Long, Dated> dated = new ConcurrentHashMap<>();
  private final Map<Long, Behind> behind = new ConcurrentHashMap<>();
  private final Map<Long, Behind> searched = new ConcurrentHashMap<>();

  Retained(Admin source, Admin standby, Samples samples) {
    this.source = source;
    this.standby = standby;
    this.samples = samples;
  }

  /** The source's survey must be the later. */
  List<StandbyWrite> release(List<LaneState> lanes, Survey copies, Survey originals) {
    Offsets starts = new Offsets();
    originals.messages().forEach(it -> starts.raise(it.lane(), it.range(), it.from()));
    var dropped = new SourceProgress(originals, starts, new TreeSet<>());
    List<Span> kept = dropped.owedOf(copies.copied().rows());
    List<Span> uncopied = copies.copied().ahead(originals.messages());
    date(kept, originals);
    List.of(dated, behind, searched).forEach(it -> it.keySet().removeIf(copies::isRetired));
    return lanes.stream()
        .<StandbyWrite>gather(
            Gatherers.mapConcurrent(
                CONCURRENT_CALLS,
                lane -> {
                  List<Span> own = within(kept, lane);
                  boolean search = isStalled(lane, own, within(uncopied, lane));
                  long offset = Math.max(byTime(lane, own), bySamples(lane, dropped, search));
                  return new StandbyWrite.Followed(lane.lane(), offset);
                }))
        .toList();
  }

  private static List<Span> within(List<Span> spans, LaneState lane) {
    return spans.stream().filter(it -> it.range().overlaps(lane.range())).toList();
  }

  private void date(List<Span> kept, Survey originals) {
    Set<Long> wanted = kept.stream().map(Span::lane).collect(Collectors.toSet());
    extents.keySet().retainAll(wanted);
    originals.lanes().values().stream()
        .filter(it -> wanted.contains(it.lane()))
        .filter(
            it -> !extents.containsKey(it.lane()) || extents.get(it.lane()).start() < it.start())
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_CALLS, it -> Map.entry(it.lane(), source.locateTimes(it.lane(), 0, 0))))
        .forEachOrdered(it -> extents.put(it.getKey(), it.getValue()));
  }

  /** A message is copied after it is saved. Unlike the samples, that survives a restart. */
  private long byTime(LaneState lane, List<Span> kept) {
    if (kept.isEmpty()) {
      return lane.end();
    } else if (!kept.stream().allMatch(it -> extents.containsKey(it.lane()))) {
      return 0;
    }
    long oldest =
        kept.stream().mapToLong(it -> extents.get(it.lane()).droppedMillis()).min().orElseThrow();
    Dated known = dated.get(lane.lane());
    if (known == null || known.sourceMillis != oldest) {
      long millis = Math.max(0, oldest - standbysClockLag(lane.lane(), kept.getFirst().lane()));
      known = new Dated(oldest, standby.locateTimes(lane.lane(), millis, millis).from());
      dated.put(lane.lane(), known);
    }
    return Math.min(known.offset, lane.end());
  }

  /** The source is asked last, so that this errs on the high side. Format 4 gives no clock. */
  private long standbysClockLag(long standbyLane, long sourceLane) {
    long own = standby.locateTimes(standbyLane, 0, 0).timeMillis();
    return own == 0 ? 0 : Math.max(0, source.locateTimes(sourceLane, 0, 0).timeMillis() - own);
  }

  /**
   * True once for each standstill. A standby at its quota and a source that holds what is uncopied
   * would otherwise wait for each other.
   */
  private boolean isStalled(LaneState lane, List<Span> kept, List<Span> uncopied) {
    Behind now = new Behind(lane.end(), kept);
    return !uncopied.isEmpty()
        && now.equals(behind.put(lane.lane(), now))
        && !now.equals(searched.get(lane.lane()));
  }

  private long bySamples(LaneState lane, SourceProgress dropped, boolean search) {
    long from = Math.max(lane.start(), lane.followed());
    var place = List.of(new StandbyWrite.Reached(lane.range(), from));
    var placement =
        new Placement(lane, new LaneState.OfGroup(0, place, List.of(), false), dropped, samples);
    if (search) {
      OwedSearch exactly = new OwedSearch(source, standby, () -> {});
      placement.doubts().forEach(it -> placement.settle(it, exactly.firstOwed(it)));
      if (placement.lowest() == from) { // A search reads only so far, so it goes on until then.
        searched.put(lane.lane(), behind.get(lane.lane()));
      }
    }
    return placement.lowest();
  }
}
