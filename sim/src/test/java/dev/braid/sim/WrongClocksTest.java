package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A send whose answer is lost is settled, and does not end as "unknown", though a clock is off. */
class WrongClocksTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long TWO_WINDOWS = 2 * Tuning.DEFAULT.producerWindowMillis() * MILLISECOND;

  private final SimCluster cluster = SimCluster.start(3);
  private final LaneInfo lane = createTopic();
  private final SimNode leader = cluster.leaderOf(lane.log());
  private final List<SimNode> followers =
      cluster.nodes().stream().filter(node -> node != leader).toList();

  private LaneInfo createTopic() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.world().runFor(5 * SECOND);
    return cluster.admin().openLanes("orders").getFirst();
  }

  /** Seed 6058. */
  @Test
  void aSlowProducerThatSendsBeforeItIsWelcomed() {
    cluster.world().runFor(TWO_WINDOWS);
    Machine slow = cluster.client("slow");
    slow.skewWallClock(-HOUR_MILLIS);

    assertSettled(cluster.startProducer(slow, "orders", ProducerOptions.DEFAULT));
  }

  /** Seed 94215. */
  @Test
  void aLeaderThatIsAnHourAhead() {
    SimProducer producer = cluster.producer("orders");
    restart(List.of(leader), HOUR_MILLIS);
    cluster.world().runFor(TWO_WINDOWS);
    assertThat(cluster.leaderOf(lane.log())).isSameAs(leader);

    assertSettled(producer);
  }

  @Test
  void aWelcomeFromANodeThatIsAnHourBehind() {
    cluster.world().runFor(TWO_WINDOWS);
    SimNode slow = followers.getFirst();
    restart(List.of(slow), -HOUR_MILLIS);
    for (SimNode other : List.of(leader, followers.getLast())) {
      cluster
          .aim()
          .atFrame(it -> it.from() == other.machine() && cluster.clients().contains(it.to()))
          .always()
          .hold(100 * MILLISECOND);
    }
    SimProducer producer = cluster.producer("orders");
    cluster.world().runFor(SECOND);

    assertSettled(producer);
  }

  @Test
  void everyNodeRestartsAnHourAheadWhileASendIsInDoubt() {
    SimProducer producer = cluster.producer("orders");
    Trap answer = cluster.aim().atReply(Reply.Saved.class, _ -> true).drop();
    Sent sent = producer.send("merchant", "order");
    cluster.world().runUntil(answer::hasSprung, SECOND);
    producer.machine().pause();
    restart(cluster.nodes(), HOUR_MILLIS);
    cluster.world().runFor(10 * SECOND);
    producer.machine().resume();

    cluster.finish();
    assertThat(sent.answer()).isEqualTo(Sent.Answer.SAVED);
  }

  private void restart(List<SimNode> nodes, long skewMillis) {
    nodes.forEach(node -> node.machine().kill());
    nodes.forEach(node -> node.machine().skewWallClock(skewMillis));
    nodes.forEach(SimNode::start);
    cluster.awaitWhole();
  }

  private void assertSettled(SimProducer producer) {
    Trap answer =
        cluster
            .aim()
            .atReply(Reply.class, it -> it instanceof Reply.Saved || it instanceof Reply.Refused)
            .drop();
    Sent sent = producer.send("merchant", "order");

    cluster.finish();
    assertThat(answer.hasSprung()).isTrue();
    assertThat(sent.answer()).isEqualTo(Sent.Answer.SAVED);
  }
}
