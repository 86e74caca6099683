package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.TopicSettings;
import dev.braid.broker.access.Rules;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An admin cannot reach a leader, which every node can. */
class AdminDetourTest {
  private final SimCluster cluster = SimCluster.start(3);

  @Test
  void aCommandReachesTheControllerThroughAnotherNode() {
    cutOffFrom(cluster.leaderOf(Ids.CONTROLLER_LOG));
    long start = cluster.world().now();

    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);

    assertThat(cluster.world().now() - start).isLessThan(5 * SECOND);
  }

  @Test
  void aSplitReachesItsLeaderThroughAnotherNode() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
    long lane = cluster.admin().openLanes("orders").getFirst().id();
    cutOffFrom(cluster.leaderOf(Ids.logOf(lane)));

    assertThat(cluster.admin().split(lane, 2)).hasSize(2);
  }

  @Test
  void aTunnelShowsOnlyWhatThePrincipalMaySee() {
    cluster.admin().createTopic("own", 1, TopicSettings.DEFAULT);
    cluster.admin().createTopic("secret", 1, TopicSettings.DEFAULT);
    cluster.admin().machine().certify("tenant");
    cluster.nodes().forEach(node -> node.machine().certify(Identities.ofNode(node.id())));
    Rules rules = Rules.parse(List.of("allow tenant produce own"));
    cluster.nodes().forEach(node -> node.broker().enforce(rules, 100));
    cutOffFrom(cluster.leaderOf(Ids.CONTROLLER_LOG));

    assertThat(cluster.admin().view().topics()).extracting(TopicInfo::name).containsExactly("own");
  }

  private void cutOffFrom(SimNode node) {
    cluster
        .world()
        .network()
        .partition(List.of(cluster.admin().machine()), List.of(node.machine()));
  }
}
