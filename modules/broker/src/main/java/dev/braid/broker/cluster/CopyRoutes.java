package dev.braid.broker.cluster;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.Optional;

/** What the metadata can tell the readers of a partitioned copy. */
public final class CopyRoutes {
  private CopyRoutes() {}

  public static Result describe(ClusterMetadata metadata, Operation.DescribeCopy asked) {
    String source = asked.topic();
    Optional<TopicInfo> found =
        metadata.topic(source + Partitioning.SUFFIX).filter(it -> it.partitioning().isPresent());
    if (found.isEmpty()) {
      return metadata
          .topic(source)
          .map(it -> Result.Failed.of(Problem.Code.INVALID, whyNoCopyOf(it)))
          .orElseGet(
              () -> Result.Failed.of(Problem.Code.UNKNOWN_TOPIC, "there is no topic " + source));
    }
    TopicInfo copy = found.get();
    if (copy.partitioning().orElseThrow().cluster() != metadata.clusterId()) {
      return Result.Failed.of(
          Problem.Code.INVALID,
          copy.name()
              + " is from before the cluster was restored, and would give its offsets to other"
              + " messages: delete it, and create it again");
    }
    List<LaneInfo> lanes = List.copyOf(metadata.lineage().openLanes(copy.id()));
    List<Routes.ToLog> logs =
        lanes.stream()
            .map(LaneInfo::log)
            .distinct()
            .flatMap(log -> metadata.routing().toLog(log).stream())
            .toList();
    return new Result.Copy(
        copy,
        lanes.stream().map(LaneInfo::id).toList(),
        logs,
        metadata.group(copy.id(), asked.group()));
  }

  private static String whyNoCopyOf(TopicInfo topic) {
    return topic.partitioning().isPresent()
        ? topic.name() + " is a partitioned copy: ask for it by its source's name"
        : "topic %1$s has no partitioned copy: see 'braid partitions create %1$s --help'"
            .formatted(topic.name());
  }
}
