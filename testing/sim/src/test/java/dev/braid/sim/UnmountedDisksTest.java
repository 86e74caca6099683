package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a power cut, nodes start before their data volumes are mounted. Two empty replicas must not
 * reopen the log from the third, which may be behind; one must not block the other two.
 */
class UnmountedDisksTest {
  private final World world = World.scripted();

  /** Unwatched, since the check of promise 7 would end the run as soon as the lane shrank. */
  private final SimCluster cluster = SimCluster.launch(world, 3, 3, Tuning.DEFAULT);

  private final List<Sent> sends = new ArrayList<>();
  private final Map<SimNode, SimDisk.Backup> volumes = new LinkedHashMap<>();
  private long lane;

  @ParameterizedTest(name = "{0} empty")
  @ValueSource(ints = {1, 2})
  void aLogEitherWaitsOrHasAllThatItAcknowledged(int empty) {
    cutThePowerAndStartWithout(empty);

    assertThat(cluster.isWhole()).isEqualTo(empty == 1);
    if (cluster.isWhole()) {
      long acknowledged = sends.stream().filter(Sent::isSaved).count();
      assertThat((long) cluster.admin().read(lane).size())
          .as("messages stored, in a cluster that calls itself whole")
          .isGreaterThanOrEqualTo(acknowledged);
    }
  }

  @ParameterizedTest(name = "{0} empty")
  @ValueSource(ints = {1, 2})
  void theLogRunsOnceTheVolumesAreMounted(int empty) {
    cutThePowerAndStartWithout(empty);
    volumes.forEach(
        (node, volume) -> {
          node.machine().kill();
          node.machine().disk().restore(volume);
          node.start();
        });
    world.runFor(30 * SECOND);

    Sent sent = cluster.producer("orders").send("m", "");
    world.runFor(30 * SECOND);
    assertThat(sent.answer()).isEqualTo(Sent.Answer.SAVED);
    assertThat((long) cluster.admin().read(lane).size())
        .isGreaterThan(sends.stream().filter(Sent::isSaved).count());
  }

  /** It has promised the empty disks, and lacks the term in which the real ones went on. */
  @Test
  void alsoIfTheThirdNodeHasMissedAnElectionOfTheController() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
    world.runFor(3 * SECOND);
    SimNode behind = cluster.leaderOf(0);
    behind.machine().kill();
    Sent sent = cluster.producer("orders").send("m", "");
    world.runFor(6 * SECOND);
    assertThat(sent.isSaved()).isTrue();
    for (SimNode node : cluster.nodes()) {
      if (node != behind) {
        node.machine().kill();
        volumes.put(node, node.machine().disk().unmount());
      }
    }
    cluster.nodes().forEach(SimNode::start);
    world.runFor(20 * SECOND);

    volumes.keySet().forEach(node -> node.machine().kill());
    volumes.forEach((node, volume) -> node.machine().disk().restore(volume));
    volumes.keySet().forEach(SimNode::start);

    cluster.awaitWhole();
    assertThat(cluster.readAll()).contains(sent);
  }

  /** The first nodes are the ones without their volumes. The last has the slowest disk. */
  private void cutThePowerAndStartWithout(int empty) {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    lane = cluster.admin().openLanes("orders").getFirst().id();
    SimProducer producer = cluster.producer("orders");
    cluster.nodes().getLast().machine().disk().syncTime(20 * MILLISECOND);
    for (int i = 0; i < 2_000; i++) {
      sends.add(producer.send("m" + i % 50, ""));
      world.runFor(MILLISECOND);
    }

    producer.crash();
    cluster.nodes().forEach(node -> node.machine().losePower());
    for (SimNode node : cluster.nodes().subList(0, empty)) {
      volumes.put(node, node.machine().disk().unmount());
    }
    cluster.nodes().forEach(SimNode::start);
    world.runFor(30 * SECOND);
  }
}
