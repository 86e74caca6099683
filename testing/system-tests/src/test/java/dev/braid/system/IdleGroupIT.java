package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A group that nobody runs, on one topic, must not slow the writers of another. Each round is one
 * sale's worth of lineage: a split in 16, the moves home, and the merge. It asserts real speed, so
 * it needs a calm machine; {@code LongLineageTest} does not.
 */
@Tag("slow")
class IdleGroupIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Producer quiet;

  @BeforeEach
  void start() {
    cluster.start(3, Map.of());
    cluster.admin.createTopic("sales", 3, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.createTopic("quiet", 3, TopicSettings.DEFAULT.withSplitting(false));
    quiet = cluster.braid.producer("quiet");
    Producer sales = cluster.braid.producer("sales");
    for (int i = 0; i < 100; i++) {
      sales.send(Message.of("merchant" + i, "order", new byte[8])).join();
    }
  }

  @Test
  @KnownBug(value = "bystanders-on-a-busy-host", failure = "to be less than", sometimes = true)
  void aForgottenGroupDelaysNoOtherTopic() {
    cluster.admin.ensureGroup("sales", "forgotten", GroupSettings.DEFAULT);
    List<Double> waits = new ArrayList<>();
    for (int sales = 25; sales <= 100; sales += 25) {
      haveSales(25);
      waits.add(measure("a forgotten group, and " + sales + " sales"));
    }
    assertThat(Collections.max(waits)).isLessThan(50);
  }

  @Test
  @KnownBug(value = "bystanders-on-a-busy-host", failure = "to be less than", sometimes = true)
  void aNewGroupWithNoWorkerYetDelaysNoOtherTopic() {
    haveSales(200);
    measure("no group");
    cluster.admin.ensureGroup("sales", "new", GroupSettings.DEFAULT);
    assertThat(measure("a new group with no worker")).isLessThan(50);
  }

  @Test
  @KnownBug(value = "bystanders-on-a-busy-host", failure = "to be less than", sometimes = true)
  void aNewGroupWithAHealthyWorkerDelaysNoOtherTopic() {
    haveSales(200);
    measure("no group");
    try (Worker _ = cluster.braid.worker("sales", "new", _ -> {})) {
      assertThat(measure("a new group with a healthy worker")).isLessThan(50);
    }
  }

  private void haveSales(int count) {
    for (int round = 0; round < count; round++) {
      LaneInfo lane = open().get(round % 3);
      cluster.admin.splitLane(lane.id(), 16);
      await(18);
      cluster.admin.mergeLanes(
          open().stream()
              .filter(it -> it.range().overlaps(lane.range()))
              .map(LaneInfo::id)
              .toList());
      await(3);
    }
    System.out.println("lanes in the directory: " + cluster.admin.cluster().lanes().size());
    Wait.millis(3_000);
  }

  private List<LaneInfo> open() {
    ClusterView view = cluster.admin.cluster();
    return view.openLanes(view.topic("sales").orElseThrow().id());
  }

  private void await(int lanes) {
    while (open().size() != lanes) {
      Wait.millis(2);
    }
  }

  /** The p99 of acknowledgements, in milliseconds, at 100 sends a second. */
  private double measure(String what) {
    double cpuBefore = cpuSeconds();
    int termsBefore = terms();
    List<CompletableFuture<Double>> sends = new ArrayList<>();
    for (int i = 0; i < 1_500; i++) {
      long at = System.nanoTime();
      sends.add(
          quiet
              .send(Message.of("merchant" + i, "order", new byte[8]))
              .handle((_, failure) -> failure != null ? 1e9 : (System.nanoTime() - at) / 1e6));
      Wait.millis(10);
    }
    double cpu = cpuSeconds() - cpuBefore;
    double[] waits = sends.stream().mapToDouble(CompletableFuture::join).sorted().toArray();
    System.out.printf(
        "%s: p50 %.0f, p99 %.0f, longest %.0f ms; %d failed; %.1f s of CPU in 15 s; %d elections%n",
        what,
        waits[750],
        waits[1_485],
        waits[1_499],
        Arrays.stream(waits).filter(wait -> wait == 1e9).count(),
        cpu,
        terms() - termsBefore);
    return waits[1_485];
  }

  private int terms() {
    return cluster.admin.cachedCluster().logs().stream().mapToInt(log -> log.term()).sum();
  }

  private double cpuSeconds() {
    return cluster.processes.nodes().stream()
        .flatMap(node -> node.process().stream())
        .mapToDouble(it -> it.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .sum();
  }
}
