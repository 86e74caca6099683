package dev.braid.view;

import static java.util.stream.Collectors.toSet;

import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A topic's lanes and seals, laid out in time. */
public record Timeline(List<Life> lanes, List<Ending> seals) {
  /**
   * One lane, from birth to seal.
   *
   * @param root where the starting lane that it descends from begins, in hexadecimal
   * @param sealedMillis null while it is open
   * @param written all that it ever took, or null if its leader did not answer
   * @param key the one key that it carries, if that is so and the key has been seen lately
   */
  public record Life(
      LaneRow row, String root, long bornMillis, Long sealedMillis, Long written, String key) {}

  /** One seal. */
  public record Ending(
      Seal.Kind kind, List<Long> parents, List<Long> children, String reason, long timeMillis) {}

  public static Timeline of(Snapshot now, TopicInfo topic) {
    List<LaneInfo> lanes = now.lanesOf(topic);
    Set<Long> ids = lanes.stream().map(LaneInfo::id).collect(toSet());
    List<Ending> seals =
        now.view.seals().stream()
            .filter(seal -> seal.parents().stream().anyMatch(ids::contains))
            .map(seal -> ending(now, seal))
            .toList();
    Map<Long, Long> born = new HashMap<>();
    Map<Long, Long> sealed = new HashMap<>();
    for (Ending seal : seals) {
      seal.children.forEach(child -> born.put(child, seal.timeMillis));
      seal.parents.forEach(parent -> sealed.put(parent, seal.timeMillis));
    }
    Map<Range, String> keys = new HashMap<>();
    lanes.stream()
        .flatMap(lane -> now.activity(lane.id()).stream())
        .flatMap(lane -> lane.hotKeys().stream())
        .forEach(hot -> keys.put(Range.ofKey(hot.key()), hot.key()));
    return new Timeline(
        lanes.stream()
            .map(
                lane ->
                    new Life(
                        LaneRow.of(now, topic, lane),
                        "%016x".formatted(lane.origin().root().start()),
                        born.getOrDefault(lane.id(), topic.createdMillis()),
                        sealed.get(lane.id()),
                        now.activity(lane.id()).map(OfLane::endOffset).orElse(null),
                        soleKey(lane.range()).map(keys::get).orElse(null)))
            .toList(),
        seals);
  }

  private static Optional<Range> soleKey(Range range) {
    return Optional.of(Position.keyRange(range.start())).filter(key -> range.end() <= key.end());
  }

  private static Ending ending(Snapshot now, Seal seal) {
    List<Long> children = seal.children().stream().map(LaneInfo::id).toList();
    return new Ending(
        seal.kind(),
        seal.parents(),
        children,
        LaneTree.explain(now.keysOf(seal), seal.reason()),
        Era.timeOfDay(seal.timeMillis()));
  }
}
