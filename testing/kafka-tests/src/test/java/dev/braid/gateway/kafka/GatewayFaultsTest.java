package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.RawClient.batch;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Address;
import dev.braid.api.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Retries across gateways, splits and merges, over TLS. Copies are counted in the lanes. */
@Timeout(300)
class GatewayFaultsTest {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(3, true);

  private static final int KEYS = 64;
  private static final int PERF_RECORDS = 10_000;
  private static final String PERF = "perf";
  private static final Set<String> AT_LEAST_ONCE = Set.of("kafkajs", "kcat-plain");

  private final String topic = cluster.newTopic(2);
  private final Map<String, StockClient> clients = new LinkedHashMap<>();
  private volatile boolean sending = true;

  enum Fault {
    /** Clients time out, and the gateway wakes up later with their old batches. */
    FROZEN,
    /** It is frozen until the seals are done, so that every retry meets new lanes. */
    KILLED
  }

  @AfterEach
  void stopClients() {
    sending = false;
    clients.values().forEach(StockClient::close);
    cluster.processes.nodes().stream()
        .filter(node -> node.process().isPresent())
        .forEach(LocalNode::resume);
  }

  @ParameterizedTest
  @EnumSource
  void aGatewayFailsMidBatchAcrossASplitAndAMerge(Fault fault) throws Exception {
    LocalNode gateway = cluster.processes.node(fault == Fault.FROZEN ? 2 : 3);
    List<LaneInfo> roots = cluster.openLanes(topic);
    cluster.admin.splitLane(roots.getLast().id(), 4);
    startClients(cluster.port(gateway.id()));
    FutureTask<Integer> load = new FutureTask<>(this::sendUntilStopped);
    Thread.ofPlatform().daemon().start(load);
    awaitProgress(clients.keySet());

    freezeMidBatch(gateway);
    cluster.admin.splitLane(roots.getFirst().id(), 4);
    cluster.admin.mergeLanes(
        cluster.openLanes(topic).stream()
            .filter(lane -> lane.range().overlaps(roots.getLast().range()))
            .map(LaneInfo::id)
            .toList());
    if (fault == Fault.KILLED) {
      gateway.kill();
    }
    Set<String> failingOver = new HashSet<>(clients.keySet());
    if (fault == Fault.FROZEN) {
      failingOver.remove("kafkajs"); // It never hangs up: it retries on the same connection.
    }
    awaitProgress(failingOver);
    if (fault == Fault.KILLED) {
      gateway.start();
    } else {
      gateway.resume();
    }
    cluster.awaitHealthy();
    awaitProgress(clients.keySet());
    sending = false;
    int sent = load.get();
    for (StockClient client : clients.values()) {
      client.finish();
    }
    check(sent);
  }

  /**
   * The other nodes are held for a moment, so that every client has appends queued at them. They
   * then store those, and the gateway never passes on the acknowledgements.
   */
  private static void freezeMidBatch(LocalNode gateway) {
    List<LocalNode> others =
        cluster.processes.nodes().stream().filter(it -> it != gateway).toList();
    others.forEach(LocalNode::pause);
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
    gateway.pause();
    others.forEach(LocalNode::resume);
  }

  /** They are told of only one node, and must learn of the others from it. */
  private void startClients(Address port) throws IOException {
    Map<String, Object> settings = StockClient.javaSettings(cluster, port);
    settings.put("request.timeout.ms", 5_000);
    settings.put("socket.connection.setup.timeout.ms", 2_000);
    settings.put("compression.type", "zstd");
    settings.put("linger.ms", 0);
    clients.put(PERF, StockClient.perfTest(cluster, settings, topic, PERF_RECORDS, 1_000));
    clients.put("java", StockClient.java(settings, topic));
    for (String name : List.of("kcat", "kcat-plain")) {
      String[] more = {
        "-zlz4",
        "-Xenable.idempotence=" + !AT_LEAST_ONCE.contains(name),
        "-Xsocket.timeout.ms=5000",
        "-Xsocket.connection.setup.timeout.ms=2000",
        "-Xlinger.ms=0"
      };
      clients.put(name, StockClient.kcatProducer(cluster, port, topic, more));
    }
    clients.put("kafkajs", StockClient.kafkajs(cluster, port, topic));
  }

  /** Returns how many each client sent. A value is "CLIENT NUMBER". */
  private int sendUntilStopped() throws IOException {
    int sent = 0;
    for (; sending; sent++) {
      for (Map.Entry<String, StockClient> client : clients.entrySet()) {
        if (!client.getKey().equals(PERF)) {
          client.getValue().send("merchant-" + sent % KEYS, client.getKey() + " " + sent);
        }
      }
      LockSupport.parkNanos(500_000);
    }
    return sent;
  }

  private void awaitProgress(Set<String> names) {
    Map<String, List<Integer>> before = storedByClient();
    KafkaCluster.await(
        "more records from each of " + names,
        () -> {
          Map<String, List<Integer>> now = storedByClient();
          return names.stream()
              .allMatch(
                  client -> {
                    int count = now.getOrDefault(client, List.of()).size();
                    return count > before.getOrDefault(client, List.of()).size() + 200
                        || (client.equals(PERF) && count >= PERF_RECORDS);
                  });
        });
  }

  private Map<String, List<Integer>> storedByClient() {
    return cluster.storedValues(topic).stream()
        .collect(
            groupingBy(
                value -> value.contains(" ") ? value.substring(0, value.indexOf(' ')) : PERF,
                mapping(
                    value -> Integer.valueOf(value.substring(value.indexOf(' ') + 1)), toList())));
  }

  private void check(int sent) {
    Map<String, List<Integer>> stored = storedByClient();
    for (String client : clients.keySet()) {
      List<Integer> copies = stored.get(client);
      int expected = client.equals(PERF) ? PERF_RECORDS : sent;
      Set<Integer> distinct = new HashSet<>(copies);
      System.out.printf("%s: %d sent, %d stored%n", client, expected, copies.size());
      assertThat(IntStream.range(0, expected).filter(n -> !distinct.contains(n)).limit(10))
          .as("lost from %s", client)
          .isEmpty();
      if (!AT_LEAST_ONCE.contains(client)) {
        assertThat(copies.size()).as("copies from %s", client).isEqualTo(expected);
        if (!client.equals(PERF)) {
          copies.stream()
              .collect(groupingBy(number -> number % KEYS))
              .values()
              .forEach(ofKey -> assertThat(ofKey).as("order from %s", client).isSorted());
        }
      }
    }
  }

  /** The children's logs do not know the fingerprints, so the gateway must read the parents. */
  @Test
  void aRetryAfterSealsIsFoundWhateverWasStoredSince() throws IOException {
    List<String> values = values("first", 200);
    try (RawClient client = listedClient(1)) {
      client.produce(topic, batch(7, 0, values), batch(8, 0, values("other", 10_000)));
    }
    splitEveryLane();
    try (RawClient client = listedClient(2)) {
      assertThat(client.produce(topic, batch(7, 0, values))).containsExactly(Errors.NONE);
    }
    assertThat(cluster.stored(topic).size()).isEqualTo(10_200);
  }

  @Test
  void aClientThatIsNotListedHasItsRetriesStored() throws IOException {
    try (RawClient client = connect(1).callItself("apache-kafka-java", "4.4.1")) {
      client.produce(topic, batch(7, 0, List.of("a")), batch(7, 0, List.of("a")));
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "a");
  }

  /** It claims a listed client's name, and skips, reuses and reorders sequences on every node. */
  @Test
  void noUseOfSequenceNumbersLosesAnAcknowledgedRecord() throws IOException {
    Random random = new Random();
    List<String> acknowledged = new ArrayList<>();
    for (int connection = 0; connection < 12; connection++) {
      if (connection == 6) {
        splitEveryLane();
      }
      try (RawClient client = listedClient(1 + connection % 3)) {
        for (int round = 0; round < 3; round++) {
          List<String> values = values(connection + "/" + round, 1 + random.nextInt(20));
          if (client.produce(topic, batch(7, random.nextInt(40), values)).contains(Errors.NONE)) {
            acknowledged.addAll(values);
          }
        }
      }
    }
    Map<Object, String> byId = new HashMap<>();
    for (Delivery stored : cluster.stored(topic)) {
      byId.putIfAbsent(stored.id(), KafkaCluster.valueOf(stored));
    }
    assertThat(byId.values())
        .as("what a worker that deduplicates by ID would keep")
        .hasSizeGreaterThanOrEqualTo(12)
        .containsExactlyInAnyOrderElementsOf(acknowledged);
  }

  private void splitEveryLane() {
    cluster.openLanes(topic).forEach(lane -> cluster.admin.splitLane(lane.id(), 4));
  }

  private static List<String> values(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + "-" + i).toList();
  }

  private static RawClient listedClient(int node) throws IOException {
    return connect(node).callItself("apache-kafka-java", "4.4.0");
  }

  private static RawClient connect(int node) throws IOException {
    RawClient client = RawClient.overTls(cluster.port(node), cluster.authorityFile());
    assertThat(client.authenticate(cluster.token(KafkaCluster.PRODUCER))).isEqualTo(Errors.NONE);
    return client;
  }
}
