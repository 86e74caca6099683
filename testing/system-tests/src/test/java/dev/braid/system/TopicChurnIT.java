package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.BraidException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One topic is created and deleted again and again, within every limit and with no message. */
@Tag("slow")
class TopicChurnIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @ParameterizedTest(name = "{0} times, with {1} lanes")
  @CsvSource({"300, 20", "300, 20000"})
  void deletedTopicsStopNoNode(int times, int lanes) {
    cluster.start(3, Map.of());
    long began = System.nanoTime();
    int made = churn(times, lanes);
    long seconds = Duration.ofNanos(System.nanoTime() - began).toSeconds();
    Wait.millis(10_000);

    List<Integer> first = stopped();
    for (int restart = 1; restart <= 3 && !stopped().isEmpty(); restart++) {
      List<Integer> down = stopped();
      down.forEach(id -> cluster.processes.node(id).start());
      Wait.millis(20_000);
      System.out.println("restarted " + down + ", and 20 s later these are down: " + stopped());
    }
    assertThat(first).as("nodes that stopped, after %d topics in %d s", made, seconds).isEmpty();
  }

  @ParameterizedTest(name = "after {0} topics of 20,000 lanes")
  @ValueSource(ints = {5, 40})
  void aNewNodeJoins(int times) {
    cluster.start(3, Map.of());
    assertThat(churn(times, 20_000)).isEqualTo(times);

    LocalNode added = cluster.processes.add();
    try {
      added.awaitReady(Duration.ofSeconds(60));
    } finally {
      System.out.println("nodes that stopped: " + stopped());
    }
  }

  private int churn(int times, int lanes) {
    int made = 0;
    try {
      for (; made < times && stopped().isEmpty(); made++) {
        cluster.admin.createTopic("nightly", lanes, TopicSettings.DEFAULT);
        cluster.admin.deleteTopic("nightly");
      }
    } catch (BraidException failed) {
      System.out.println(failed);
    }
    return made;
  }

  private List<Integer> stopped() {
    return cluster.processes.nodes().stream()
        .filter(node -> node.process().isEmpty())
        .map(LocalNode::id)
        .toList();
  }
}
