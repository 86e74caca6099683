package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.braid.archive.mirror.Partitions;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.security.Authority;
import dev.braid.view.Health;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** docs/partitions.md, on three nodes with TLS, and with copiers that have only its rules. */
@Tag("slow")
@Timeout(300)
class PartitionsIT {
  private static final String COPY = "pay.partitions";
  private static final TopicSettings KEPT = TopicSettings.DEFAULT.withSplitting(false);
  private static final int COUNT = 8;
  private static final String RULES =
      """
      allow copier administer pay
      allow copier administer pay.partitions
      allow copier consume pay group .partitions
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private record Event(SubKey subKey, MessageId id) {}

  private final List<Event> sent = new ArrayList<>();

  @Test
  void aWorkerReadsEachSubKeyInOrderFromOnePartition() throws Exception {
    Authority authority = cluster.startSecure(3, Map.of());
    var credentials = authority.client("copier");
    Files.writeString(authority.rules(), RULES, StandardOpenOption.APPEND);
    startWithAnExpiredBeginning();
    send();
    cluster.admin.createPartitions("pay", COUNT, Partitioner.SUB_KEY);
    assertThat(notes()).contains("8 partitions, by sub-key", "with 0 copiers");

    var stop = new CompletableFuture<Void>();
    try (Braid copiers = connect(credentials);
        var threads = Executors.newCachedThreadPool()) {
      List<Future<?>> runs = new ArrayList<>();
      try {
        for (int i = 0; i < 2; i++) {
          runs.add(threads.submit(() -> copyUntil(copiers, stop)));
        }
        requireWhole("first", Partitioner.SUB_KEY, this::sendThroughSealsAndAKill);
        Wait.until(() -> assertThat(notes()).contains("with 2 copiers"));

        cluster.admin.deleteTopic(COPY);
        cluster.admin.createPartitions("pay", COUNT, Partitioner.KEY);
        requireWhole("second", Partitioner.KEY, this::send);
      } finally {
        stop.complete(null);
      }
      for (Future<?> run : runs) {
        run.get();
      }
    }
  }

  @Test
  void aCopyThatWaitsAtItsQuotaIsAProblemUntilItHasCaughtUp() throws Exception {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, KEPT);
    cluster.admin.createPartitions("pay", 1, Partitioner.KEY);
    cluster.admin.alterTopic(COPY, KEPT.withQuotaBytes(1));
    var stop = new CompletableFuture<Void>();
    try (var threads = Executors.newCachedThreadPool()) {
      var _ = threads.submit(() -> copyUntil(cluster.braid, stop));
      try {
        long partition = lanesOf(COPY).getFirst().id();
        send();
        Wait.until(() -> assertThat(cluster.admin.locateTimes(partition, 0, 0).end()).isPositive());
        send();
        Wait.until(
            () ->
                assertThat(Health.of(cluster.snapshot()).problems())
                    .anyMatch(it -> it.startsWith(COPY) && it.contains("at its quota")));
        cluster.admin.alterTopic(COPY, KEPT);
        cluster.awaitHealthy();
      } finally {
        stop.complete(null);
      }
    }
  }

  private static Void copyUntil(Braid braid, CompletableFuture<Void> stop)
      throws InterruptedException {
    Partitions.run(braid, stop);
    return null;
  }

  /** Once every node has read the new rules. */
  private Braid connect(Path credentials) {
    Braid braid = cluster.connect(credentials);
    ClusterView view = cluster.admin.cluster();
    Wait.until(
        () ->
            assertThatCode(() -> assertThat(braid.admin().inspect(view)).hasSize(3))
                .doesNotThrowAnyException());
    return braid;
  }

  private void startWithAnExpiredBeginning() {
    cluster.admin.createTopic("pay", 1, KEPT.withRetention(Duration.ofMillis(1)));
    send();
    long lane = lanesOf("pay").getFirst().id();
    Wait.until(
        () -> assertThat(cluster.admin.locateTimes(lane, 0, 0).start()).isEqualTo(sent.size()));
    cluster.admin.alterTopic("pay", KEPT);
    sent.clear();
  }

  private void sendThroughSealsAndAKill() {
    cluster.admin.splitLane(lanesOf("pay").getFirst().id(), 3);
    send();
    cluster.processes.node(2).kill();
    send();
    cluster.processes.start();
    cluster.awaitHealthy();
    Wait.until(() -> assertThat(lanesOf("pay")).hasSize(3));
    cluster.admin.mergeLanes(lanesOf("pay").stream().map(LaneInfo::id).toList());
    send();
  }

  /** A worker may be given a message again after a failover, but only at the same offset. */
  private void requireWhole(String group, Partitioner by, Runnable meanwhile) {
    Queue<Delivery> got = new ConcurrentLinkedQueue<>();
    try (Worker _ = cluster.braid.worker(COPY, group, WorkerOptions.DEFAULT, got::add)) {
      meanwhile.run();
      Wait.until(
          () ->
              assertThat(got.stream().map(Delivery::id).distinct().count()).isEqualTo(sent.size()));
    }
    List<LaneInfo> partitions = lanesOf(COPY);
    assertThat(got)
        .allMatch(
            it ->
                it.lane()
                    == partitions.get(Partitioner.partitionOf(by.keyOf(it.message()), COUNT)).id());
    assertThat(
            partitions.stream()
                .mapToLong(it -> cluster.admin.locateTimes(it.id(), 0, 0).end())
                .sum())
        .isEqualTo(sent.size());
    assertThat(
            bySubKey(
                got.stream()
                    .map(it -> new Event(SubKey.of(it.message()), it.id()))
                    .distinct()
                    .toList()))
        .isEqualTo(bySubKey(sent));
  }

  private static Map<SubKey, List<Event>> bySubKey(List<Event> events) {
    return events.stream().collect(Collectors.groupingBy(Event::subKey));
  }

  private void send() {
    try (Producer producer =
        cluster.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      IntStream.range(0, 300)
          .mapToObj(
              i -> Message.of("shop" + i % 5, "order" + i % 13, new byte[i == 7 ? 700_000 : 100]))
          .map(it -> producer.send(it).thenApply(id -> new Event(SubKey.of(it), id)))
          .toList()
          .forEach(it -> sent.add(it.join()));
    }
  }

  private List<LaneInfo> lanesOf(String topic) {
    ClusterView view = cluster.admin.cluster();
    return view.openLanes(view.topic(topic).orElseThrow().id());
  }

  private String notes() {
    return String.join("\n", Health.of(cluster.snapshot()).notes());
  }
}
