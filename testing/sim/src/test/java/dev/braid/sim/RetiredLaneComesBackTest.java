package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No disk goes back here, so no lane may be taken for one that a rollback has lost. */
class RetiredLaneComesBackTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 4})
  void aLeaderThatSleptThroughALanesLifeDoesNotBringItBack(long seed) {
    World world = new World(seed);
    SimCluster cluster = SimCluster.launch(world, 5, 1, Tuning.DEFAULT);
    SimAdmin admin = cluster.admin();
    cluster.awaitWhole();
    admin.createTopic(
        "orders",
        5,
        TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(10)));
    world.runFor(5 * SECOND);
    int away = laneNotLedBy(cluster, List.of(cluster.leaderOf(0))).log();
    LaneInfo parent = laneNotLedBy(cluster, List.of(cluster.leaderOf(0), cluster.leaderOf(away)));
    Machine sleeper = cluster.leaderOf(away).machine();

    // The news of the seal is late, so the child's leader asks about it, and then freezes.
    Trap late = at(cluster, PeerMessage.Heartbeat.class).always().drop();
    Trap asked = at(cluster, PeerMessage.Unlisted.class);
    admin.start(new Operation.MoveLane(parent.id(), away), _ -> {});
    cluster.await("the child's leader asks", asked::hasSprung);
    sleeper.pause();
    late.disarm();
    world.runFor(10 * SECOND);
    LaneInfo child = admin.childrenOf(parent.id()).getFirst();
    admin.move(child.id(), parent.log());
    for (int i = 0; i < 120 && admin.view().lanes().contains(child); i++) {
      world.runFor(10 * SECOND);
    }
    assertThat(admin.view().lanes()).doesNotContain(child);

    sleeper.resume();
    world.runFor(10 * SECOND);

    assertThat(cluster.marks()).doesNotContainKeys("controller.strays_listed", "lane.restored");
    assertThat(admin.view().lanes()).doesNotContain(child);
  }

  private static LaneInfo laneNotLedBy(SimCluster cluster, List<SimNode> nodes) {
    return cluster.admin().openLanes("orders").stream()
        .filter(it -> !nodes.contains(cluster.leaderOf(it.log())))
        .findFirst()
        .orElseThrow();
  }

  private static Trap at(SimCluster cluster, Class<? extends PeerMessage> type) {
    return cluster.aim().atPeerFrame(it -> isA(type, it.bytes()));
  }

  private static boolean isA(Class<? extends PeerMessage> type, byte[] frame) {
    try {
      return type.isInstance(PeerMessage.CODEC.decode(frame));
    } catch (MalformedException greeting) {
      return false;
    }
  }
}
