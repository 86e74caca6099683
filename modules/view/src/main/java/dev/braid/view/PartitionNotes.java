package dev.braid.view;

import dev.braid.history.CopyKind;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;

/** What health says of each partitioned copy, whose readers cannot see how far behind it is. */
final class PartitionNotes {
  private PartitionNotes() {}

  static List<String> of(Snapshot now) {
    return now.view.topics().stream()
        .flatMap(copy -> copy.partitioning().map(it -> of(now, copy, it)).stream())
        .toList();
  }

  private static String of(Snapshot now, TopicInfo copy, Partitioning partitioning) {
    String lag =
        now.view.topics().stream()
            .filter(it -> it.id() == partitioning.source())
            .flatMap(source -> CopyLag.of(now, source, CopyKind.PARTITIONS).stream())
            .map(it -> it.text() + (it.copiers() == 0 ? " Start 'braid partitions run'." : ""))
            .findAny()
            .orElse("Its source is not shown, so its lag is unknown.");
    return "%s is a copy in %s, by %s. %s"
        .formatted(
            copy.name(),
            Units.count(copy.startingLanes(), "partition"),
            partitioning.by() == Partitioner.KEY ? "key" : "sub-key",
            lag);
  }
}
