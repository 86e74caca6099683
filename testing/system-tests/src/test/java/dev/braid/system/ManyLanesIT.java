package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.BraidException;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Topics within the controller's limits, with no message. */
@Tag("slow")
class ManyLanesIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @ParameterizedTest(name = "{0} topics of {1} lanes")
  @CsvSource({"4, 20000"})
  void whatTheControllerAcceptsStopsNoNode(int topics, int lanes) {
    cluster.start(3, Map.of());
    int made = 0;
    try {
      for (; made < topics && stopped().isEmpty(); made++) {
        cluster.admin.createTopic("t" + made, lanes, TopicSettings.DEFAULT);
        Wait.millis(20_000 / topics);
      }
    } catch (BraidException refused) {
      System.out.println(refused);
    }
    Wait.millis(15_000);
    List<Integer> first = stopped();
    for (int restart = 1; restart <= 3 && !stopped().isEmpty(); restart++) {
      List<Integer> down = stopped();
      down.forEach(id -> cluster.processes.node(id).start());
      Wait.millis(20_000);
      System.out.println("restarted " + down + ", and 20 s later these are down: " + stopped());
    }
    assertThat(first).as("nodes that stopped, after %d topics", made).isEmpty();
  }

  /** As one node of three may, while the others are restarted. */
  @Test
  void aNodeCanLeadThreeFullLogs() {
    cluster.start(1, Map.of("logs-per-node", "3"));
    try {
      for (String topic : List.of("first", "second")) {
        cluster.admin.createTopic(topic, 12_000, TopicSettings.DEFAULT);
        cluster.admin.ensureGroup(topic, "ledger", GroupSettings.DEFAULT);
        cluster.admin.ensureGroup(topic, "fraud", GroupSettings.DEFAULT);
      }
    } catch (BraidException unanswered) {
      throw new AssertionError("nodes that stopped: " + stopped(), unanswered);
    }
    Wait.millis(15_000);

    assertThat(stopped()).as("nodes that stopped").isEmpty();
  }

  private List<Integer> stopped() {
    return cluster.processes.nodes().stream()
        .filter(node -> node.process().isEmpty())
        .map(LocalNode::id)
        .toList();
  }
}
