package dev.braid.cli.command;

import dev.braid.client.Admin;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.view.LaneTree;
import dev.braid.view.Snapshot;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "lane", description = "Shows lineage; splits and merges lanes by hand.")
final class LaneCommand {
  @Command(description = "Shows a topic's lineage: ranges, rates, and why each lane was sealed.")
  void tree(@Parameters(paramLabel = "TOPIC") String topic, @Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshotOf(topic);
    LaneTree tree = LaneTree.of(now, now.topic(topic));
    cluster.show(now, now.topics(topic), tree, tree.text());
  }

  @Command(description = "Seals an open lane, and shares its range among new ones.")
  void split(
      @Parameters(paramLabel = "LANE") long lane,
      @Option(names = "--ways", paramLabel = "N", defaultValue = "2", description = "Default: 2")
          int ways,
      @Mixin ClusterOptions cluster) {
    cluster.change(
        admin -> admin.splitLane(known(cluster, admin, List.of(lane)).getFirst(), ways),
        "Split lane " + lane + ".");
  }

  @Command(description = "Joins adjacent open lanes, split from one starting lane, into one.")
  void merge(
      @Parameters(paramLabel = "LANE", arity = "2..*") List<Long> lanes,
      @Mixin ClusterOptions cluster) {
    cluster.change(
        admin -> admin.mergeLanes(known(cluster, admin, lanes)), "Merged lanes " + lanes + ".");
  }

  /** In range order. A node would wait for a mistyped lane, in case it is about to open. */
  private static List<Long> known(ClusterOptions cluster, Admin admin, List<Long> lanes) {
    ClusterView cached = admin.cachedCluster();
    boolean hasAll = cached.lanes().stream().map(LaneInfo::id).toList().containsAll(lanes);
    return (hasAll ? new Snapshot(cached, List.of()) : cluster.snapshot(admin, _ -> true))
        .inRangeOrder(lanes);
  }
}
