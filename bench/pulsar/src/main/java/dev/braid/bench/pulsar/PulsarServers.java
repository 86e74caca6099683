package dev.braid.bench.pulsar;

import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.JvmFlags;
import dev.braid.bench.driver.Servers;
import dev.braid.bench.driver.peer.Addresses;
import dev.braid.bench.workload.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** Lays out {@link PulsarNode}s. The settings that never vary are in this package's resources. */
final class PulsarServers implements Servers {
  static final String BOOKIE_PREFIX = "node-";

  private static final String JVM_FLAGS =
      """
      -Xms2g -Xmx2g -XX:MaxDirectMemorySize=3g -XX:+UseZGC
      -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -Djava.net.preferIPv4Stack=true
      -Dio.netty.tryReflectionSetAccessible=true -Dio.netty.leakDetection.level=disabled
      -Dio.netty.recycler.maxCapacityPerThread=4096 -Dbraid.log=warn
      --add-opens=java.base/java.io=ALL-UNNAMED --add-opens=java.base/java.nio=ALL-UNNAMED
      --add-opens=java.base/java.lang=ALL-UNNAMED --add-opens=java.base/java.util.zip=ALL-UNNAMED
      --add-opens=java.base/sun.net=ALL-UNNAMED --add-opens=java.base/sun.nio.ch=ALL-UNNAMED
      --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED
      --add-opens=java.base/jdk.internal.platform=ALL-UNNAMED
      --add-opens=java.management/sun.management=ALL-UNNAMED
      --add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED
      """;

  /** Each would otherwise be sized as if its node had the machine to itself. */
  private static final List<String> THREAD_POOLS =
      List.of(
          "numIOThreads",
          "topicOrderedExecutorThreadNum",
          "managedLedgerNumSchedulerThreads",
          "bookkeeperClientNumWorkerThreads",
          "bookkeeperClientNumIoThreads");

  private final Addresses addresses = new Addresses();
  private final Workload workload;
  private final Path folder;
  private final boolean salts;
  private final int copies;
  private final int threads;
  private final Seeds seeds;

  PulsarServers(Workload workload, Path folder, boolean salts) {
    this.workload = workload;
    this.folder = folder;
    this.salts = salts;
    int nodes = workload.cluster().brokers();
    copies = Math.min(3, nodes);
    threads = Math.clamp(Runtime.getRuntime().availableProcessors() / nodes, 2, 8);
    seeds =
        new Seeds(
            addresses.ofFirst(nodes, "broker"),
            addresses.ofFirst(nodes, "web"),
            addresses.ofFirst(copies, "zookeeper"));
  }

  @Override
  public Endpoint endpoint() {
    return new Endpoint(seeds.text(), null);
  }

  @Override
  public Path disk(int node) {
    return folder.resolve("node-" + node);
  }

  @Override
  public List<String> launch(int node, boolean founding) {
    try {
      Path zooKeeperData = Files.createDirectories(disk(node).resolve("zookeeper"));
      if (node <= copies) {
        Files.writeString(zooKeeperData.resolve("myid"), Integer.toString(node));
        write(node, PulsarNode.ZOOKEEPER, zooKeeper(node, zooKeeperData));
      }
      write(node, PulsarNode.BOOKIE, bookie(node));
      write(node, PulsarNode.BROKER, broker(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> arguments = JvmFlags.of(JVM_FLAGS, "NODE_JAVA_OPTS");
    Collections.addAll(
        arguments,
        PulsarNode.class.getName(),
        disk(node).toString(),
        seeds.text(),
        Boolean.toString(founding && node == 1));
    return arguments;
  }

  private void write(int node, String file, Map<String, Object> own) throws IOException {
    Properties settings = new Properties();
    try (InputStream fixed = PulsarServers.class.getResourceAsStream(file);
        OutputStream out = Files.newOutputStream(disk(node).resolve(file))) {
      settings.load(fixed);
      own.forEach((name, value) -> settings.setProperty(name, value.toString()));
      PulsarTarget.OVERRIDES.of(file.replace(".conf", "")).forEach(settings::setProperty);
      settings.store(out, null);
    }
  }

  private Map<String, Object> zooKeeper(int node, Path data) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("dataDir", data);
    settings.put("clientPort", addresses.port("zookeeper", node));
    for (int voter = 1; voter <= copies; voter++) {
      settings.put(
          "server." + voter,
          addresses.of("quorum", voter) + ":" + addresses.port("election", voter));
    }
    return settings;
  }

  private Map<String, Object> bookie(int node) {
    return Map.of(
        "bookieId", BOOKIE_PREFIX + node,
        "bookiePort", addresses.port("bookie", node),
        "journalDirectories", disk(node).resolve("journal"),
        "ledgerDirectories", disk(node).resolve("ledgers"),
        "metadataServiceUri", seeds.ledgersUri(),
        "zkTimeout", sessionMillis(),
        "serverNumIOThreads", threads);
  }

  private Map<String, Object> broker(int node) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("clusterName", PulsarTarget.CLUSTER);
    settings.put("metadataStoreUrl", "zk:" + seeds.zooKeepers());
    settings.put("metadataStoreSessionTimeoutMillis", sessionMillis());
    settings.put("brokerServicePort", addresses.port("broker", node));
    settings.put("webServicePort", addresses.port("web", node));
    settings.put("managedLedgerDefaultEnsembleSize", copies);
    settings.put("managedLedgerDefaultWriteQuorum", copies);
    settings.put("managedLedgerDefaultAckQuorum", copies / 2 + 1);
    settings.put("scalableTopicMinSegments", workload.cluster().lanes());
    settings.put("scalableTopicMaxSegments", workload.cluster().lanes() + 64);
    // A split frees a hot key's lane-mates, but holds up delivery for 2 s. So it is off where all
    // segments have the same load. Turn it on if workers outnumber them. See journal/peers.md.
    boolean splits = !salts && !workload.surges().isEmpty();
    settings.put("scalableTopicAutoScaleEnabled", splits);
    settings.put("statsUpdateFrequencyInSecs", splits ? 1 : 60);
    settings.put("scalableTopicLoadReportIntervalSeconds", splits ? 1 : 60);
    THREAD_POOLS.forEach(pool -> settings.put(pool, threads));
    return settings;
  }

  /** A short session finds a dead node sooner, but a busy node may lose it. */
  private int sessionMillis() {
    return workload.faults().isEmpty() ? 30_000 : 3_000;
  }
}
