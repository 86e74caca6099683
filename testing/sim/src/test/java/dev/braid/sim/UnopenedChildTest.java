package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One link fails as a seal commits: that between the leaders of the parent's log and the child's.
 * Both keep their majorities and their leads, and the producer reaches both. So {@code Open} must
 * go through a third node.
 */
class UnopenedChildTest {
  private static final String TOPIC = "payments";
  private static final int PARENTS_LOG = 2;
  private static final int CHILDS_LOG = 5;

  /** The same cut, begun once the child is open, is the control. */
  @ParameterizedTest(name = "cut as the seal commits: {0}")
  @ValueSource(booleans = {false, true})
  void aChildOpensThoughTwoLeadersCannotTalk(boolean atTheSeal) {
    SimCluster cluster = SimCluster.start(5);
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.world().runFor(10 * SECOND);
    SimProducer producer = cluster.producer(TOPIC);
    LaneInfo start = cluster.admin().openLanes(TOPIC).getFirst();
    LaneInfo parent = cluster.admin().move(start.id(), PARENTS_LOG);
    cluster.world().runFor(SECOND);
    List<Machine> one = List.of(cluster.leaderOf(PARENTS_LOG).machine());
    List<Machine> other = List.of(cluster.leaderOf(CHILDS_LOG).machine());
    Runnable cut = () -> cluster.world().network().partition(one, other);

    if (atTheSeal) {
      cluster
          .aim()
          .atPeerFrame(frame -> PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.Open)
          .then(_ -> cut.run());
    }
    cluster.admin().call(new Operation.MoveLane(parent.id(), CHILDS_LOG), Result.Moved.class);
    cluster.world().runFor(SECOND);
    cut.run();
    Sent sent = producer.send("merchant", "order");
    cluster.world().runUntil(() -> producer.pending() == 0, 70 * SECOND);

    assertThat(sent.answer())
        .as("after %d s", sent.waitNanos() / SECOND)
        .isEqualTo(Sent.Answer.SAVED);
    assertThat(sent.waitNanos()).isLessThan(5 * SECOND);
  }
}
