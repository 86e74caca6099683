package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups are owed a few large messages, in lanes whose mean message is small. */
@Tag("slow")
class SkewedBacklogsIT {
  private static final int LANES = 12;
  private static final int GROUPS = 100;
  private static final int LARGE = 5;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** No small messages is the control. */
  @ParameterizedTest(name = "after {0} small messages in each lane")
  @ValueSource(ints = {25_000, 0})
  void theNodeDeliversThem(int small) {
    cluster.start(3, Map.of());
    cluster.admin.createTopic("pay", LANES, TopicSettings.DEFAULT.withSplitting(false));
    ClusterView view = cluster.admin.cluster();
    List<String> keys =
        view.openLanes(view.topic("pay").orElseThrow().id()).stream().map(this::keyIn).toList();
    Producer producer = cluster.braid.producer("pay");
    List<CompletableFuture<?>> sends = new ArrayList<>();
    for (int i = 0; i < small; i++) {
      keys.forEach(key -> sends.add(producer.send(Message.of(key, "", new byte[1]))));
      if (i % 500 == 499) {
        sends.forEach(CompletableFuture::join);
        sends.clear();
      }
    }
    Wait.millis(1_000);
    for (int i = 0; i < GROUPS; i++) {
      cluster.admin.ensureGroup("pay", "g" + i, new GroupSettings(GroupSettings.END, true));
    }
    Wait.millis(1_000);
    for (int i = 0; i < LARGE; i++) {
      keys.forEach(key -> producer.send(Message.of(key, "", new byte[1_040_000])).join());
    }
    cluster.processes.kill(); // So that the messages are no longer in memory.
    cluster.processes.start();
    cluster.awaitHealthy();

    Set<String> handled = ConcurrentHashMap.newKeySet();
    long began = System.nanoTime();
    for (int i = 0; i < GROUPS; i++) {
      String group = "g" + i;
      cluster.braid.worker("pay", group, WorkerOptions.DEFAULT, it -> handled.add(group + it.id()));
    }
    int all = LANES * GROUPS * LARGE;
    for (int i = 0; i < 600 && handled.size() < all && dead().isEmpty(); i++) {
      Wait.millis(100);
    }
    System.out.printf(
        "RESULT small %d: %d of %d in %d ms, dead %s%n",
        small, handled.size(), all, (System.nanoTime() - began) / 1_000_000, dead());
    assertThat(dead()).as("nodes that ended, after %d of %d", handled.size(), all).isEmpty();
    assertThat(handled.size()).isEqualTo(all);
  }

  private List<Integer> dead() {
    return cluster.processes.nodes().stream()
        .filter(node -> node.process().isEmpty())
        .map(LocalNode::id)
        .toList();
  }

  private String keyIn(LaneInfo lane) {
    return IntStream.range(0, 100_000)
        .mapToObj(i -> "shop-" + i)
        .filter(key -> lane.range().contains(new SubKey(key, "").position()))
        .findFirst()
        .orElseThrow();
  }
}
