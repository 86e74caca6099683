package dev.braid.gateway.kafka;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.braid.client.BraidException;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a client must pass to be one of the {@link TrustedClients}. The chosen clients run side by
 * side, each with a topic of its own, and copies are counted in the lanes.
 */
@Timeout(400)
class ClientTrustIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(3, false);

  private static final int KEYS = 16;

  /** kcat reads a kilobyte at a time, and should send often. */
  private static final String PADDING = " ".repeat(200);

  private record Run(StockClient client, String topic, List<LaneInfo> roots, Program program) {}

  private final List<Run> runs = new ArrayList<>();
  private final List<MovingProxy> proxies = new ArrayList<>();
  private final FutureTask<Integer> load = new FutureTask<>(this::sendUntilStopped);
  private volatile boolean sending = true;

  enum Fault {
    /** Clients time out, and the gateway wakes up later with their old batches. */
    FROZEN,
    /** It is frozen until the seals are done, so that every retry meets new lanes. */
    KILLED
  }

  @AfterEach
  void stopClients() throws IOException {
    sending = false;
    runs.forEach(run -> run.program.close());
    for (MovingProxy proxy : proxies) {
      proxy.close();
    }
    cluster.processes.start();
    cluster.processes.nodes().forEach(LocalNode::resume);
    cluster.awaitHealthy();
  }

  @ParameterizedTest
  @EnumSource
  void aGatewayFailsMidBatchAcrossASplitAndAMerge(Fault fault) throws Exception {
    LocalNode gateway = cluster.processes.node(fault == Fault.FROZEN ? 2 : 3);
    for (StockClient client : StockClient.chosen()) {
      start(client, cluster.port(gateway.id()), Map.of("compression.type", "zstd"));
    }
    Thread.ofPlatform().daemon().start(load);
    awaitProgress();

    freezeMidBatch(gateway);
    splitAndMerge();
    if (fault == Fault.KILLED) {
      gateway.kill();
    }
    awaitProgress();
    cluster.processes.start();
    gateway.resume();
    cluster.awaitHealthy();
    awaitProgress();
    finishAndCheck();
  }

  /**
   * The other nodes are held for a moment, so that every client has appends queued at them. They
   * then store those, and the gateway never passes on the acknowledgements.
   */
  private static void freezeMidBatch(LocalNode gateway) throws InterruptedException {
    List<LocalNode> others =
        cluster.processes.nodes().stream().filter(it -> it != gateway).toList();
    others.forEach(LocalNode::pause);
    Thread.sleep(200);
    gateway.pause();
    others.forEach(LocalNode::resume);
  }

  @Test
  void theLeadersAddressChangesUnderLoad() throws Exception {
    moveTheLeader(false);
    finishAndCheck();
  }

  /** The port keeps one ID, but older librdkafkas pass it from one connection to another. */
  @Test
  void theLeadersIdChangesTooSoThatFreshBatchesOvertake() throws Exception {
    moveTheLeader(true);
    finishAndCheck();
    for (int i = 0; i < runs.size(); i++) {
      if (runs.get(i).client.kind() == StockClient.Kind.JAVA) {
        assertThat(proxies.get(i).overtakings).hasPositiveValue();
      }
    }
  }

  private void moveTheLeader(boolean changesId) throws IOException {
    for (StockClient client : StockClient.chosen()) {
      proxies.add(new MovingProxy(cluster, changesId));
      Map<String, ?> often = Map.of("metadata.max.age.ms", 200, "linger.ms", 30);
      start(client, proxies.getLast().address(), often);
    }
    Thread.ofPlatform().daemon().start(load);
    awaitMoves(3);
    splitAndMerge();
    awaitMoves(6);
    for (MovingProxy proxy : proxies) {
      proxy.moving = false;
      System.out.printf("client: %s%n  overtook %s times%n", proxy.software, proxy.overtakings);
    }
  }

  private void awaitMoves(int moves) {
    for (MovingProxy proxy : proxies) {
      KafkaCluster.await("moves of " + proxy.software, () -> proxy.moves.get() >= moves);
    }
  }

  /** The gateway is held while the rejected batch and the next four are sent. */
  @ParameterizedTest(name = "after {0} sound records")
  @ValueSource(ints = {20, 0})
  void aBatchIsRejectedWithFourBehindIt(int sound) throws Exception {
    Map<String, ?> oneRecordEach =
        Map.of("batch.size", 1, "max.request.size", 4 << 20, "compression.type", "gzip");
    for (StockClient client : StockClient.chosen()) {
      start(client, cluster.port(2), oneRecordEach);
    }
    int sent = send(0, sound);
    for (int round = 0; round < 3; round++) {
      int settled = sent - 10; // kcat holds its last few lines back.
      runs.forEach(run -> KafkaCluster.await("records", () -> stored(run).size() >= settled));
      cluster.processes.node(2).pause();
      forEachRun(run -> run.program.send("merchant", "x".repeat(Limits.MESSAGE_BYTES)));
      for (int behind = 0; behind < 10; behind++) {
        Thread.sleep(30);
        sent = send(sent, 2);
      }
      cluster.processes.node(2).resume();
      sent = send(sent, 20);
    }
    int total = sent;
    forEachRun(
        run -> {
          assertThat(run.program.awaitOutput().lines().filter(it -> it.contains("Delivery failed")))
              .hasSize(3)
              .allMatch(line -> line.matches("(?i).*too.?large.*"));
          check(run, total);
        });
  }

  /** It is told of only one node, and must learn of the others from that. */
  private void start(StockClient client, Address port, Map<String, ?> more) throws IOException {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", port);
    settings.put("enable.idempotence", true);
    settings.put("request.timeout.ms", 3_000);
    settings.put("socket.connection.setup.timeout.ms", 2_000);
    settings.put("linger.ms", 0);
    settings.putAll(more);
    String topic = cluster.newTopic(3);
    List<LaneInfo> roots = cluster.openLanes(topic);
    cluster.admin.splitLane(roots.getLast().id(), 3);
    runs.add(new Run(client, topic, roots, client.start(cluster, topic, settings)));
  }

  private void splitAndMerge() {
    for (Run run : runs) {
      LaneInfo first = run.roots.getFirst();
      sealInto(3, run, first, _ -> cluster.admin.splitLane(first.id(), 3));
      sealInto(1, run, run.roots.getLast(), cluster.admin::mergeLanes);
    }
  }

  /** If a change of leader hides the outcome, it goes on until the root has so many open lanes. */
  private static void sealInto(int lanes, Run run, LaneInfo root, Consumer<List<Long>> seal) {
    try {
      seal.accept(openLanes(run, root));
    } catch (BraidException unknown) {
      assertThat(unknown).hasMessageContaining("may have been carried out");
      KafkaCluster.await(
          "the seal that ended with " + unknown,
          () -> {
            List<Long> open = openLanes(run, root);
            try {
              if (open.size() != lanes) {
                seal.accept(open);
              }
              return true;
            } catch (BraidException directoryIsBehind) {
              return false;
            }
          });
    }
  }

  private static List<Long> openLanes(Run run, LaneInfo root) {
    return cluster.openLanes(run.topic).stream()
        .filter(lane -> lane.range().overlaps(root.range()))
        .map(LaneInfo::id)
        .toList();
  }

  /** Returns how many each client sent. */
  private int sendUntilStopped() throws IOException, InterruptedException {
    int sent = 0;
    for (; sending; Thread.sleep(2)) {
      sent = send(sent, 1);
    }
    return sent;
  }

  private int send(int from, int count) throws IOException {
    for (int number = from; number < from + count; number++) {
      for (Run run : runs) {
        run.program.send("merchant-" + number % KEYS, number + PADDING);
      }
    }
    return from + count;
  }

  private void awaitProgress() {
    Map<Run, Integer> before = new HashMap<>();
    runs.forEach(run -> before.put(run, stored(run).size()));
    for (Run run : runs) {
      KafkaCluster.await(
          "more records from " + run.client, () -> stored(run).size() > before.get(run) + 200);
    }
  }

  private void finishAndCheck() throws Exception {
    sending = false;
    int sent = load.get();
    forEachRun(
        run -> {
          run.program.finish();
          check(run, sent);
        });
  }

  private void forEachRun(ThrowingConsumer<Run> step) {
    assertAll(runs.stream().map(run -> () -> assertAll("" + run.client, () -> step.accept(run))));
  }

  private static List<Integer> stored(Run run) {
    return cluster.storedValues(run.topic).stream().map(it -> Integer.valueOf(it.strip())).toList();
  }

  private static void check(Run run, int sent) {
    List<Integer> copies = stored(run);
    Set<Integer> distinct = new HashSet<>(copies);
    assertThat(IntStream.range(0, sent).filter(number -> !distinct.contains(number)).limit(10))
        .as("not stored")
        .isEmpty();
    assertThat(copies.size()).as("copies").isEqualTo(sent);
    copies.stream()
        .collect(groupingBy(number -> number % KEYS))
        .values()
        .forEach(ofKey -> assertThat(ofKey).as("order").isSorted());
  }
}
