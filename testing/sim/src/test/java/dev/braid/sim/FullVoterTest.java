package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Disks fill, and nobody drains their nodes. */
class FullVoterTest {
  private static final String TOPIC = "orders";
  private static final long MIB = 1 << 20;
  private static final long RESERVE = 16 * MIB;
  private static final Tuning TUNING =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, RESERVE);
  private static final LogSettings LOG =
      new LogSettings(1 << 20, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  private final World world = World.scripted();
  private SimCluster cluster;

  @Test
  void aFullVoterIsReplacedWhereThereIsRoom() {
    start(4);
    SimNode full = cluster.nodes().getLast();
    fill(full);
    assertThat(write()).allMatch(Sent::isSaved);
    world.runFor(120 * SECOND);

    assertThat(logs())
        .filteredOn(log -> log.id() > 0)
        .allMatch(log -> log.voters().stream().noneMatch(it -> it.node() == full.id()));
  }

  @Test
  void addingNodesRelievesAFullCluster() {
    start(3);
    cluster.nodes().forEach(FullVoterTest::fill);
    world.runFor(60 * SECOND);
    assertThat(logs()).as("with nowhere to go").allMatch(LogInfo::isSettled);

    IntStream.range(0, 3).forEach(_ -> cluster.addNode());
    world.runFor(120 * SECOND);

    assertThat(write()).allMatch(Sent::isSaved);
  }

  /** The controller evens out replicas, and the only node with few has no room for one. */
  @Test
  void aMoveToAFullNodeIsCalledOff() {
    start(3);
    fill(cluster.addNode());
    world.runFor(100 * SECOND);

    assertThat(logs()).filteredOn(log -> log.id() <= 3).allMatch(LogInfo::isSettled);
  }

  /** Seed 168. The only node that can take a lost voter's replica has stalled on it before. */
  @Test
  void aNodeWhoseMoveWasCalledOffStillTakesALostReplica() {
    start(3);
    SimNode spare = cluster.addNode();
    fill(spare);
    world.runFor(60 * SECOND);
    spare.machine().disk().leaveFree(1_000 * MIB);

    cluster.nodes().get(1).destroy();

    cluster.awaitWhole();
  }

  private void start(int nodes) {
    cluster = SimCluster.start(world, nodes, LOG, TUNING);
    cluster.admin().createTopic(TOPIC, nodes, TopicSettings.DEFAULT.withSplitting(false));
    write();
  }

  /** So far that deleting its replicas does not bring it back above the reserve. */
  private static void fill(SimNode node) {
    node.machine().disk().leaveFree(RESERVE / 2);
  }

  private List<Sent> write() {
    SimProducer producer = cluster.producer(TOPIC);
    List<Sent> sends =
        IntStream.range(0, 200).mapToObj(i -> producer.send("m" + i, "", 20_000)).toList();
    world.runFor(10 * SECOND);
    return sends;
  }

  private List<LogInfo> logs() {
    return cluster.admin().view().logs();
  }
}
