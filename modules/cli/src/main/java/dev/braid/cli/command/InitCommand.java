package dev.braid.cli.command;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.server.ServerSettings;
import dev.braid.view.Health;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Founds a cluster on empty nodes that are running, and returns when it serves.",
      "The first three of the nodes' seeds must answer. If they have a cluster, it changes nothing."
    })
final class InitCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(200);

  /** What it prints as JSON. */
  record Outcome(boolean founded) {}

  @Option(
      names = "--nodes",
      paramLabel = "N",
      defaultValue = "3",
      description = "How many nodes must be up before logs are placed. Default: 3")
  private int nodes;

  // Setting says why this is off. See journal/command-line-defaults.md.
  @Option(names = "--unreplicated", description = "With --nodes 2: accepts one copy.")
  private boolean unreplicated;

  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws InterruptedException {
    ServerSettings.checkFounding(nodes, unreplicated);
    try (Braid braid = cluster.connect();
        Admin admin = braid.admin()) {
      if (admin.foundCluster(nodes)) {
        awaitService(admin);
        cluster.print(new Outcome(true), "Founded the cluster.");
      } else {
        cluster.print(new Outcome(false), "The cluster was founded already. Nothing has changed.");
      }
      return 0;
    }
  }

  private void awaitService(Admin admin) throws InterruptedException {
    long start = System.nanoTime();
    Health health;
    while ((health = Health.check(admin, cluster.seeds())).status() == Health.Status.UNAVAILABLE) {
      if (Duration.ofNanos(System.nanoTime() - start).compareTo(cluster.timeout()) > 0) {
        throw new IllegalStateException(
            "the cluster is founded, but does not serve yet: "
                + String.join("; ", health.problems()));
      }
      Thread.sleep(POLL);
    }
  }
}
