package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.access.Rules;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A caller that cannot reach the controller's leader has no more rights by way of another node. */
class TunnelledCallTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final SimNode leader = cluster.leaderOf(Ids.CONTROLLER_LOG);

  @BeforeEach
  void cutOff() {
    cluster.admin().createTopic("own", 1, TopicSettings.DEFAULT);
    cluster.admin().createTopic("hidden", 1, TopicSettings.DEFAULT);
    cluster.admin().machine().certify("tenant");
    cluster.nodes().forEach(node -> node.machine().certify(Identities.ofNode(node.id())));
    cluster.nodes().forEach(node -> allow(node, "administer"));
    cluster.world().runFor(5 * SECOND);
    cluster
        .world()
        .network()
        .partition(List.of(cluster.admin().machine()), List.of(leader.machine()));
  }

  @Test
  void itsAnswerIsCensored() {
    var answer = cluster.admin().call(new Operation.DescribeCluster(true), Result.Cluster.class);

    assertThat(answer.view().topics()).map(TopicInfo::name).containsExactly("own");
  }

  @Test
  void theLeaderGoesByItsOwnRules() {
    allow(leader, "produce");

    var answer = cluster.admin().call(new Operation.DeleteTopic("own"), Result.Failed.class);
    assertThat(answer.problem().message()).contains("may not");
    assertThat(leader.broker().view().topic("own")).isPresent();
  }

  private static void allow(SimNode node, String action) {
    node.broker().enforce(Rules.parse(List.of("allow tenant " + action + " own")), 100);
  }
}
