package dev.braid.cli.command;

import dev.braid.api.Address;
import dev.braid.api.BraidException;
import dev.braid.api.ErrorCode;
import dev.braid.client.ClusterAdmin;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Founds a cluster on nodes that were started with empty disks.",
      "Name the nodes with --seeds, beginning with the first three of their own 'seeds' setting."
          + " Nothing happens unless all of them answer, and none knows of a cluster."
    })
final class InitCommand implements Runnable {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes the cluster starts with. Default: as many as are named")
  @Nullable Integer nodes;

  @Mixin ClusterOptions cluster;

  @Override
  public void run() {
    List<Address> named = cluster.seeds().stream().distinct().toList();
    int count = nodes == null ? named.size() : nodes;
    if (named.size() > count || named.size() < Math.min(count, 3)) {
      throw new IllegalArgumentException(
          "name " + Math.min(count, 3) + " to " + count + " nodes with --seeds");
    }
    cluster.change(
        admin -> found(admin, named, count), "Founded a cluster of " + count + " nodes.");
  }

  private static void found(ClusterAdmin admin, List<Address> named, int count) {
    for (Address node : named) {
      if (admin.inspect(node).directoryVersion() > 0) {
        throw new IllegalStateException(node + " is already in a cluster; nothing was changed");
      }
    }
    admin.found(named.getFirst(), count);
    for (Address node : named.subList(1, named.size())) {
      try {
        admin.found(node, count);
      } catch (BraidException e) {
        // A later node may already have heard of the cluster that this command is founding.
        if (e.code() != ErrorCode.ALREADY_EXISTS) {
          throw e;
        }
      }
    }
    var _ = admin.cluster(); // It answers once the controller has a leader.
  }
}
