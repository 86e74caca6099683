package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One follower is being refilled when the other is lost, so no write can commit until the copy has
 * ended. The pace of copying protects live writes, and so must not hold then. At that pace, what
 * the follower has missed takes 20 s.
 */
class ThrottledRefillTest {
  private static final LogSettings SLOW_COPIES =
      new LogSettings(2 << 20, 64, 1 << 20, 1 << 20, 4 << 20, false);

  @ParameterizedTest(name = "the other follower is lost: {0}")
  @ValueSource(booleans = {false, true})
  void aWriteWaitsForNoPace(boolean lost) {
    SimCluster cluster = SimCluster.start(3, SLOW_COPIES, Tuning.DEFAULT);
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.world().runFor(10 * SECOND);
    SimNode leader = cluster.leaderOf(cluster.admin().laneOf("orders", "merchant", "").log());
    List<SimNode> followers = cluster.nodes().stream().filter(it -> it != leader).toList();
    SimProducer producer = cluster.producer("orders");
    followers.getFirst().machine().losePower();
    for (int i = 0; i < 220; i++) {
      producer.send("merchant", "order" + i, 100_000);
      cluster.world().runFor(20 * MILLISECOND);
    }
    followers.getFirst().start();
    cluster.world().runFor(3 * SECOND);

    if (lost) {
      followers.getLast().machine().losePower();
    }
    Sent sent = producer.send("merchant", "last");
    cluster.world().runFor(5 * SECOND);

    assertThat(sent.isSaved()).isTrue();
  }
}
