package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.archive.mirror.Partitions;
import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import dev.braid.view.GroupLag;
import dev.braid.view.Health;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Real nodes with the Kafka port on, for one class of tests. No node may log an error. */
final class KafkaCluster implements BeforeAllCallback, AfterAllCallback {
  /** The tests assert safety and progress, never speed, so they are all this patient. */
  static final Duration LIMIT = Duration.ofSeconds(90);

  /** In a secure cluster it may produce to the topics that begin with "open", and do no more. */
  static final String PRODUCER = "checkout";

  /** The same, with a certificate in place of a token. */
  static final String CERTIFIED_PRODUCER = "billing";

  private final int nodes;
  private final boolean secure;
  private final Map<String, String> settings = new HashMap<>(Map.of(KafkaPort.SETTING, "on"));
  private final CompletableFuture<Void> stop = new CompletableFuture<>();

  /** Null until a copy is made. */
  private Thread copier;

  Braid braid;
  private int topics;

  LocalCluster processes;
  Admin admin;
  Path folder;

  KafkaCluster(int nodes, boolean secure) {
    this.nodes = nodes;
    this.secure = secure;
  }

  /** With the consumers' port too. */
  static KafkaCluster forConsumers(int nodes, boolean secure) {
    KafkaCluster cluster = new KafkaCluster(nodes, secure);
    cluster.settings.put(ConsumerPort.SETTING, "on");
    return cluster;
  }

  @Override
  public void beforeAll(ExtensionContext tests) throws IOException {
    start(tests.getRequiredTestClass().getSimpleName());
  }

  void start(String name) throws IOException {
    Path clusters = Files.createDirectories(Path.of("target", "clusters").toAbsolutePath());
    folder = Files.createTempDirectory(clusters, name);
    Launch launch = Launch.DEFAULT.withSettings(settings);
    processes = LocalCluster.found(folder.resolve("cluster"), nodes, launch, secure);
    // Only node 1, which the tests never freeze.
    var builder = Braid.builder().seeds(processes.seeds().subList(0, 1)).threads(2).timeout(LIMIT);
    if (secure) {
      builder.credentials(authority().client(Authority.ADMIN));
      authority().addRule("allow " + PRODUCER + " produce open*");
      authority().addRule("allow " + CERTIFIED_PRODUCER + " produce open*");
      String token = token(PRODUCER);
      for (int node = 1; node <= nodes; node++) {
        Address port = port(node);
        await("the new rules", () -> RawClient.accepts(port, authorityFile(), token));
      }
    }
    braid = builder.build();
    admin = braid.admin();
    awaitHealthy();
  }

  Authority authority() {
    return processes.authority().orElseThrow();
  }

  Path authorityFile() {
    return authority().client(Authority.ADMIN).resolve(Tls.AUTHORITY);
  }

  String token(String principal) {
    try {
      return Files.readString(authority().token(principal).resolve("token")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Address port(int node) {
    return processes.addressesOf(KafkaPort.SETTING).get(node - 1);
  }

  Address consumerPort() {
    return processes.addressesOf(ConsumerPort.SETTING).getFirst();
  }

  String consumerPorts() {
    return joined(processes.addressesOf(ConsumerPort.SETTING));
  }

  static String joined(List<Address> addresses) {
    return String.join(",", addresses.stream().map(Address::toString).toList());
  }

  /** Makes a partitioned copy, which this process writes. */
  void copy(String topic, int partitions) {
    admin.createPartitions(topic, partitions, Partitioner.SUB_KEY);
    if (copier == null) {
      copier = Thread.ofPlatform().start(this::runCopier);
    }
  }

  List<String> copierCommand() {
    return StockClient.java(
        "dev.braid.cli.BraidMain", "partitions", "run", "--seeds=" + joined(processes.seeds()));
  }

  /** A name of a group that this node coordinates while all are up. */
  String groupAt(int node, String prefix) {
    var all =
        processes.nodes().stream().map(it -> new Routes.ToNode(it.id(), it.address())).toList();
    return IntStream.iterate(0, it -> it + 1)
        .mapToObj(it -> prefix + "-" + it)
        .filter(it -> Coordinator.nodeOf(it, all).orElseThrow().node() == node)
        .findFirst()
        .orElseThrow();
  }

  private void runCopier() {
    try {
      Partitions.run(braid, stop);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** One event for each of so many orders of one shop. */
  void send(String topic, int messages) {
    try (Producer producer = braid.producer(topic)) {
      IntStream.range(0, messages)
          .mapToObj(
              i -> producer.send(Message.of("shop", "order" + i, ("event" + i).getBytes(UTF_8))))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  void keepBriefly(String topic) {
    admin.alterTopic(
        topic, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1)));
  }

  long lagOf(String topic, String group) {
    Snapshot now = Snapshot.take(admin);
    return GroupLag.totals(now, List.of(admin.cluster().topic(topic).orElseThrow())).stream()
        .filter(it -> it.name().equals(group))
        .mapToLong(GroupLag.Total::lagMessages)
        .sum();
  }

  /** For a Java client of node 1 of a secure cluster. */
  Map<String, Object> javaSettings(String token) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", port(1).toString());
    settings.put("security.protocol", "SASL_SSL");
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", authorityFile().toString());
    settings.put("sasl.mechanism", "PLAIN");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required"
            + " username=\"any\" password=\"%s\";".formatted(token));
    return settings;
  }

  static KafkaProducer<String, String> producer(Map<String, Object> settings) {
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  /** Only the test seals its lanes. */
  synchronized String newTopic(int lanes) {
    String topic = "open-" + topics++;
    admin.createTopic(topic, lanes, TopicSettings.DEFAULT.withSplitting(false));
    return topic;
  }

  List<LaneInfo> openLanes(String topic) {
    ClusterView view = admin.cluster();
    return view.openLanes(view.topic(topic).orElseThrow().id());
  }

  /** Every copy of every message, parents before children. */
  List<Delivery> stored(String topic) {
    ClusterView view = admin.cluster().only(it -> it.name().equals(topic));
    List<Delivery> stored = new ArrayList<>();
    for (LaneInfo lane :
        view.lanes().stream().sorted(Comparator.comparingInt(LaneInfo::epoch)).toList()) {
      Page page = admin.readLane(lane.id(), lane.range(), 0);
      for (; page.to() > page.from(); page = admin.readLane(lane.id(), lane.range(), page.to())) {
        stored.addAll(page.deliveries());
      }
    }
    return stored;
  }

  List<String> storedValues(String topic) {
    return stored(topic).stream().map(KafkaCluster::valueOf).toList();
  }

  static String valueOf(Delivery delivery) {
    return new String(delivery.message().value(), UTF_8);
  }

  void awaitHealthy() {
    await("health", () -> Health.of(Snapshot.take(admin)).status() == Health.Status.HEALTHY);
  }

  static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("still waiting for %s", what).isNegative();
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
  }

  @Override
  public void afterAll(ExtensionContext tests) throws IOException {
    stop.complete(null);
    await("the copier's end", () -> copier == null || !copier.isAlive());
    processes.close();
    if (braid != null) {
      braid.close();
    }
    for (LocalNode node : processes.nodes()) {
      assertThat(Files.readAllLines(node.log()))
          .as("%s", node.log())
          .filteredOn(line -> line.contains(" ERROR ") || line.contains("OutOfMemoryError"))
          .isEmpty();
      node.wipe();
    }
  }
}
