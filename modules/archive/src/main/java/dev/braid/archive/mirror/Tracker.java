package dev.braid.archive.mirror;

import dev.braid.history.Span;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.StandbyWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;

/**
 * Moves a standby's groups past what the source's have handled. Every copier runs one, since what
 * each commits is true whenever it arrives, and only raises a group's progress.
 */
final class Tracker {
  /** A search is dear, so it waits until a group has stood still for so many rounds. */
  private static final int STILL_ROUNDS = 2;

  /** A lane's messages age only as it is told, so often, that it is still followed. */
  private static final int AGEING_ROUNDS = 10;

  private static final int CONCURRENT_CALLS = 16;

  private final Samples samples = new Samples();
  private final OwedSearch search;
  private final Retained retained;
  private final GroupInfo copiers;
  private final Lookalikes lookalikes;
  private final SpentMarks spent;
  private SiteTopic source;
  private SiteTopic standby;
  private long rounds;

  /** By the copiers, as of the last round. */
  private List<Span> committed = List.of();

  /** How many rounds in a row have had each. */
  private Map<Placement.Doubt, Integer> doubts = Map.of();

  /** So a switch does not repeat, with writes stopped, the searches that it made before. */
  private final Map<Placement.Doubt, Long> found = new ConcurrentHashMap<>();

  Tracker(Pairing pairing) {
    this(pairing, System::nanoTime);
  }

  Tracker(Pairing pairing, LongSupplier nanos) {
    this(pairing, nanos, () -> {});
  }

  Tracker(Pairing pairing, LongSupplier nanos, Runnable beforeSearchRead) {
    spent = new SpentMarks(nanos);
    copiers = pairing.copiers();
    lookalikes = new Lookalikes(copiers);
    source = pairing.source();
    standby = pairing.standby();
    search = new OwedSearch(source.admin(), standby.admin(), beforeSearchRead);
    retained = new Retained(source.admin(), standby.admin(), samples);
  }

  /**
   * Makes one round, and returns whether that covered every setting, group and lane.
   *
   * @param exactly whether to search for the place of every group that is behind
   */
  boolean follow(boolean exactly) {
    standby = standby.unchanged();
    Survey copies = Survey.of(standby); // First, so that the source knows every lane in it.
    samples.add(copies);
    Survey first = Survey.of(source);
    source = source.refreshed();
    source = source.withLookalikes(lookalikes.at(source, standby));
    standby = standby.withLookalikes(Lookalikes.allAt(standby));
    RollbackCheck.requireNoneShown(copies, first);
    if (copies.silent().isEmpty()
        && copies.lanes().values().stream().allMatch(LaneState::isStandby)) {
      RollbackCheck.requireCopied(
          committed.stream().filter(it -> first.lanes().containsKey(it.lane())).toList(), copies);
    }
    committed = first.passedBy(copiers.id());
    boolean parks = source.groups().stream().anyMatch(it -> it.deadLetters().isPresent());
    Survey second = parks ? Survey.of(source) : first;

    boolean whole = Settings.follow(new Pairing(source, standby, copiers));
    // Moving one group lets retention drop messages, so every other must hold them first.
    List<LaneState> lanes = copies.lanes().values().stream().filter(this::hasEveryGroup).toList();
    List<StandbyWrite> writes = new ArrayList<>(spent.dropPermits(standby, copies, first));
    boolean ages = whole && !exactly && rounds++ % AGEING_ROUNDS == 0;
    List<Placement> placements = new ArrayList<>();
    for (GroupInfo group : source.groups()) {
      Optional<SourceProgress> progress = SourceProgress.of(group, first, second);
      whole &= progress.isPresent();
      if (progress.isPresent() && !group.isOvertaken()) {
        for (LaneState lane : lanes) {
          cursorOf(group, lane)
              .ifPresent(it -> placements.add(new Placement(lane, it, progress.get(), samples)));
        }
      }
    }
    writes.addAll(settled(placements, exactly));
    standby.writeAll(writes);
    if (ages) {
      var held = lanes.stream().filter(it -> it.start() < it.end()).toList();
      standby.writeAll(retained.release(held, copies, first));
    }
    return whole
        && copies.silent().isEmpty()
        && first.silent().isEmpty()
        && lanes.size() == copies.lanes().size();
  }

  /** Those of the source that its last round followed. */
  Set<Integer> lookalikes() {
    return source.lookalikes();
  }

  private Optional<GroupInfo> followerOf(GroupInfo group) {
    return standby.group(group.name()).filter(it -> it.followed() == group.id());
  }

  private Optional<LaneState.OfGroup> cursorOf(GroupInfo group, LaneState lane) {
    return followerOf(group).flatMap(it -> lane.cursorOf(it.id()));
  }

  private boolean hasEveryGroup(LaneState lane) {
    return source.groups().stream()
        .allMatch(
            it ->
                cursorOf(it, lane).isPresent()
                    || followerOf(it).filter(GroupInfo::isOvertaken).isPresent());
  }

  private List<StandbyWrite.Handled> settled(List<Placement> placements, boolean exactly) {
    Map<Placement.Doubt, Integer> seen = new ConcurrentHashMap<>();
    Map<Placement.Doubt, Integer> before = doubts;
    doubts = Map.of(); // If a search fails, it is tried again.
    List<StandbyWrite.Handled> writes =
        placements.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_CALLS,
                    placement -> {
                      for (Placement.Doubt doubt : placement.doubts()) {
                        seen.put(doubt, before.getOrDefault(doubt, 0) + 1);
                        if (exactly || seen.get(doubt) == STILL_ROUNDS) {
                          placement.settle(doubt, firstOwed(doubt));
                        }
                      }
                      return placement.write();
                    }))
            .flatMap(Optional::stream)
            .toList();
    doubts = seen;
    found.keySet().retainAll(seen.keySet());
    return writes;
  }

  private long firstOwed(Placement.Doubt doubt) {
    if (!found.containsKey(doubt)) {
      found.put(doubt, search.firstOwed(doubt));
    }
    return found.get(doubt);
  }
}
