package dev.braid.broker.cluster;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import java.util.List;

/**
 * Where a log's lanes contradict the metadata's, so that no news of a seal can bring the two
 * together. That takes a log that has lost two disks, and has then sealed a lane in a second way.
 *
 * @param lanes those that the metadata would never hear of, or whose IDs it lists for others
 * @param seals those that have ended any of them
 * @param ended lanes that the metadata would list as open for good, and that take no messages
 */
public record Strays(List<LaneInfo> lanes, List<Seal> seals, List<LaneInfo> ended) {
  public static final Strays NONE = new Strays(List.of(), List.of(), List.of());

  public boolean isEmpty() {
    return lanes.isEmpty() && ended.isEmpty();
  }

  /** Without what that metadata has already put right. */
  public Strays unknownTo(ClusterMetadata metadata) {
    Lineage lineage = metadata.lineage();
    return new Strays(
        lanes.stream()
            .filter(it -> metadata.topic(it.topic()).isPresent() && !lineage.lists(it))
            .toList(),
        seals,
        ended.stream().filter(it -> lineage.lists(it) && lineage.isOpen(it.id())).toList());
  }
}
