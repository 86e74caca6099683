package dev.braid.cli.command;

import dev.braid.client.Admin;
import dev.braid.gateway.GatewayPort;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.server.ServerSettings;
import dev.braid.server.Setting;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.security.Authority;
import dev.braid.view.Health;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description =
        "Starts and stops a local cluster; founds, checks, upgrades or restores any cluster.",
    subcommands = {InitCommand.class, RestoreCommand.class, MigrateCommand.class})
final class ClusterCommand {
  private static final int DEFAULT_NODES = 3;
  private static final int REPLICAS = 3;
  private static final int MOST_NODES = 100;
  private static final Launch LAUNCH =
      Launch.DEFAULT.withDetached(true).withJvmFlags(_ -> extraJvmFlags());

  record Started(String dir, int nodes, String seeds, String console) {}

  @Command(
      description = {
        "Starts nodes on this machine, and returns when they serve.",
        "A cluster that is in the folder already is restarted, and grown if need be."
      })
  void up(
      @Option(names = "--nodes", paramLabel = "N", description = "Default: " + DEFAULT_NODES)
          Integer nodes,
      @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for new nodes.")
          Map<String, String> settings,
      @Option(names = "--port", paramLabel = "N", description = "The first to try. Default: 7400")
          Integer port,
      // Issues the credentials that Setting explains. It is off because these nodes listen only on
      // loopback. Turn it on to try rights, or on a shared machine. See journal/security.md.
      @Option(names = "--secure", description = "Gives a new cluster TLS and rules.")
          boolean secure,
      // Setting says why this is off. See journal/command-line-defaults.md.
      @Option(names = "--unreplicated", description = "With --nodes 2: accepts one copy.")
          boolean unreplicated,
      @Option(
              names = "--dir",
              paramLabel = "FOLDER",
              defaultValue = Latest.USUAL_FOLDER,
              description = "Where its data and logs are. Default: ${DEFAULT-VALUE}")
          Path folder,
      @Mixin Output output)
      throws IOException {
    if (nodes != null && (nodes < 1 || nodes > MOST_NODES)) {
      throw new IllegalArgumentException("a local cluster has 1 to " + MOST_NODES + " nodes");
    }
    if (nodes != null && !LocalCluster.exists(folder)) {
      ServerSettings.checkFounding(nodes, unreplicated);
    }
    Address usual = Address.parse(Setting.DEFAULT_ADDRESS);
    Address first = port == null ? usual : new Address(usual.host(), port);
    Launch launch =
        LAUNCH.withFirstPort(first.port()).withSettings(settings == null ? Map.of() : settings);
    Latest.FOLDER.forget(); // If this start fails, either cluster might be taken for the latest.
    LocalCluster cluster =
        LocalCluster.exists(folder)
            ? grow(LocalCluster.find(folder, launch), nodes, secure)
            : LocalCluster.found(folder, nodes == null ? DEFAULT_NODES : nodes, launch, secure);
    String seeds = seedsOf(cluster);
    Optional<Path> admin = cluster.authority().map(it -> it.client(Authority.ADMIN));
    Latest.SEEDS.write(seeds);
    Latest.CREDENTIALS.write(admin.map(Path::toString).orElse(""));
    Latest.FOLDER.write(folder.toString());
    if (PartitionsCommand.copierOf(folder).hasEverStarted()) {
      PartitionsCommand.startCopierOf(folder);
    }
    int count = cluster.nodes().size();
    String text = (count == 1 ? "1 node serves" : count + " nodes serve") + " at " + seeds + ".";
    if (cluster.founders() < REPLICAS) {
      text += " It is unreplicated: for development only.";
    }
    text +=
        admin.map(it -> "\nCommands run from here use the credentials in " + it + ".").orElse("");
    for (GatewayPort served : GatewayPort.ALL) {
      List<String> all =
          cluster.addressesOf(served.setting()).stream().map(Address::toString).toList();
      text += all.isEmpty() ? "" : "\n" + served.title() + " is at " + String.join(",", all);
    }
    Optional<String> console = cluster.consoleUrl(1);
    output.print(
        new Started(folder.toString(), count, seeds, console.orElse(null)),
        text
            + ("\nData and logs are in " + folder + ".")
            + console.map(url -> "\nThe console is at " + url).orElse(""));
  }

  @Command(description = "Stops the nodes that 'cluster up' started.")
  void down(
      @Option(names = "--delete", description = "Also deletes their data and credentials.")
          boolean delete,
      @Option(
              names = "--dir",
              paramLabel = "FOLDER",
              description = "Default: that of the cluster last started from this folder")
          Path given,
      @Mixin Output output)
      throws IOException {
    Path folder = given != null ? given : delete ? Latest.certainFolder() : Latest.folder();
    LocalCluster cluster = LocalCluster.find(folder, LAUNCH);
    PartitionsCommand.copierOf(folder).stop();
    cluster.stop();
    if (delete) {
      PartitionsCommand.copierOf(folder).delete();
      cluster.delete();
    }
    if (Latest.isIn(folder)) {
      Latest.forgetNodes();
    }
    output.done((delete ? "Deleted" : "Stopped") + " the cluster in " + folder + ".");
  }

  @Command(description = "Shows nodes, logs and whatever is wrong. Ends with 1 unless healthy.")
  int health(
      @Option(
              names = "--node",
              paramLabel = "ID",
              description = "After its restart: requires that it runs, and ignores stuck groups.")
          Integer node,
      @Mixin ClusterOptions cluster) {
    Health found = cluster.ask(admin -> Health.check(admin, cluster.seeds()));
    Health health = node == null ? found : found.expecting(node);
    cluster.print(health, health.text());
    return health.status() == Health.Status.HEALTHY ? 0 : 1;
  }

  @Command(
      description = {
        "Ends a rolling upgrade, by raising the cluster's format to that of its new release.",
        "Every node must run that release. Afterwards, none can go back to the previous one."
      })
  void upgrade(@Mixin ClusterOptions cluster) {
    cluster.done("The cluster is in format " + cluster.ask(ClusterCommand::raiseFormat) + ".");
  }

  /**
   * To the newest of this command or any node, so that the controller names those that have been
   * left out.
   */
  private static int raiseFormat(Admin admin) {
    int newest =
        admin.inspect(admin.cluster()).stream()
            .mapToInt(report -> report.version().newestFormat())
            .reduce(Format.CURRENT, Math::max);
    admin.raiseFormat(newest);
    return newest;
  }

  private static LocalCluster grow(LocalCluster cluster, Integer nodes, boolean secure) {
    if (secure && cluster.authority().isEmpty()) {
      throw new IllegalArgumentException(
          "that folder holds a cluster with no credentials; 'cluster down --delete' removes it");
    } else if (nodes != null && nodes < cluster.nodes().size()) {
      throw new IllegalArgumentException(
          "that folder holds a cluster of %d nodes; 'cluster down --delete' removes it"
              .formatted(cluster.nodes().size()));
    } else if (nodes != null && nodes > cluster.nodes().size() && cluster.founders() < REPLICAS) {
      throw new IllegalArgumentException(
          ("that cluster was founded with %d of %d replicas, and new nodes would add no copies;"
                  + " 'cluster down --delete' removes it")
              .formatted(cluster.founders(), REPLICAS));
    }
    cluster.start();
    while (nodes != null && cluster.nodes().size() < nodes) {
      cluster.add();
    }
    cluster.awaitReady();
    return cluster;
  }

  private static String seedsOf(LocalCluster cluster) {
    return String.join(",", cluster.seeds().stream().map(Address::toString).toList());
  }

  private static List<String> extraJvmFlags() {
    String flags = System.getenv().getOrDefault("JAVA_OPTS", "").strip();
    return flags.isEmpty() ? List.of() : List.of(flags.split("\\s+"));
  }
}
