package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A term that no disk has may be forgotten. A producer would then ignore the next leader's. */
class UnsavedVoteTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noProducerIsToldOfIt(int stalled) {
    SimCluster cluster = SimCluster.start(3);
    World world = cluster.world();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
    SimProducer producer = cluster.producer("orders");
    world.runFor(2 * SECOND);
    SimNode leader = cluster.leaderOf(cluster.admin().openLanes("orders").getFirst().log());
    List<SimNode> followers = cluster.nodes().stream().filter(it -> it != leader).toList();
    SimNode voter = followers.get(stalled);
    SimNode candidate = followers.get(1 - stalled);
    Trap named =
        cluster
            .aim()
            .atReply(
                Reply.Located.class,
                it -> it.routes().logs().stream().anyMatch(log -> log.leader() == candidate.id()));

    voter.machine().disk().stall(4 * SECOND);
    leader.machine().kill();
    Sent sent = producer.send("merchant", "order");
    world.runFor(3 * SECOND);

    assertThat(named.hasSprung()).isFalse();
    cluster.await("it is saved", sent::isSaved);
  }
}
