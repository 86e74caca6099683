package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One disk loses messages that only one other replica has, and that replica is out of reach. The
 * restart check must wait for it, and not take a former replica's answer for its own.
 */
class StaleWitnessTest {
  private static final String TOPIC = "orders";

  private final World world = World.scripted();
  private final SimCluster cluster =
      SimCluster.start(world, 9, LogSettings.DEFAULT, Tuning.DEFAULT);
  private long lane;
  private int log;

  /** The backup is so old that both of the other replicas it names have since been deleted. */
  @ParameterizedTest(name = "{0} replaced since the backup")
  @ValueSource(ints = {1, 2})
  void aRolledBackDiskIsNotClearedByReplicasThatWereDeleted(int replaced) {
    SimNode victim = createLaneAwayFromTheController();
    SimDisk.Backup backup = victim.machine().disk().backUp();
    List<SimNode> former = votersBut(victim).subList(0, replaced);
    for (SimNode node : former) {
      cluster.admin().call(new Operation.DrainNode(node.id(), true), Result.Done.class);
      cluster.await("it is drained", () -> node.broker().report().replicas().isEmpty());
    }
    world.runFor(10 * SECOND);
    cluster.awaitWhole();
    assertThat(cluster.leaderOf(log)).isSameAs(victim);
    Machine holder = votersBut(victim).getFirst().machine();
    Machine behind = votersBut(victim).getLast().machine();
    List<Sent> sends = saveWithout(behind, victim.machine(), holder);

    victim.machine().disk().restore(backup);
    world.network().isolate(holder);
    Trap slowHeartbeats =
        cluster
            .aim()
            .atPeerFrame(frame -> frame.from() == victim.machine() && isHeartbeat(frame.bytes()))
            .always()
            .hold(200 * MILLISECOND);
    victim.start();
    world.runFor(100 * MILLISECOND);
    slowHeartbeats.disarm();
    world.runFor(10 * SECOND);

    assertThatNothingIsLost(sends);
  }

  /** The fenced disk runs on, and draws a higher incarnation that is never admitted. */
  @ParameterizedTest(name = "the fenced disk runs: {0}")
  @ValueSource(booleans = {false, true})
  void aWipedDiskIsNotClearedByAFencedOne(boolean fencedDiskRuns) {
    SimNode victim = createLaneAwayFromTheController();
    SimNode fenced = votersBut(victim).getFirst();
    Machine behind = votersBut(victim).getLast().machine();
    world.network().isolate(fenced.machine());
    Machine holder = cluster.replace(fenced).machine();
    cluster.awaitWhole();
    world.network().heal();
    if (!fencedDiskRuns) {
      fenced.machine().kill();
    }
    world.runFor(10 * SECOND);
    assertThat(cluster.leaderOf(log)).isSameAs(victim);
    List<Sent> sends = saveWithout(behind, victim.machine(), holder);

    victim.machine().disk().wipe();
    world.network().partition(List.of(holder), List.of(victim.machine(), behind));
    victim.start();
    world.runFor(20 * SECOND);

    assertThatNothingIsLost(sends);
  }

  /** Returns the leader of its log. */
  private SimNode createLaneAwayFromTheController() {
    log =
        cluster.admin().view().logs().stream()
            .filter(it -> it.voters().stream().allMatch(voter -> voter.node() > 3))
            .findFirst()
            .orElseThrow()
            .id();
    cluster.admin().createTopic(TOPIC, 9, TopicSettings.DEFAULT.withSplitting(false));
    lane =
        cluster.admin().openLanes(TOPIC).stream()
            .filter(it -> it.log() == log)
            .findFirst()
            .orElseThrow()
            .id();
    world.runFor(5 * SECOND);
    return cluster.leaderOf(log);
  }

  private List<SimNode> votersBut(SimNode node) {
    LogInfo info = cluster.admin().view().logs().get(log);
    return info.voters().stream()
        .map(voter -> cluster.nodes().get(voter.node() - 1))
        .filter(it -> it != node)
        .toList();
  }

  /** Saves messages on two replicas, and cuts the leader's power. */
  private List<Sent> saveWithout(Machine behind, Machine leader, Machine holder) {
    String key =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "m" + i)
            .filter(it -> cluster.admin().laneOf(TOPIC, it, "").id() == lane)
            .findFirst()
            .orElseThrow();
    SimProducer producer = cluster.producer(TOPIC);
    world.network().partition(List.of(behind), List.of(leader, holder));
    world.runFor(3 * SECOND);
    List<Sent> sends = Stream.generate(() -> producer.send(key, "")).limit(20).toList();
    world.runFor(200 * MILLISECOND);
    assertThat(sends).allMatch(Sent::isSaved);
    leader.losePower();
    world.network().heal();
    return sends;
  }

  private static boolean isHeartbeat(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame) instanceof PeerMessage.Heartbeat;
    } catch (MalformedException greeting) {
      return false;
    }
  }

  private void assertThatNothingIsLost(List<Sent> sends) {
    if (cluster.nodes().stream().anyMatch(node -> node.leads(log))) {
      assertThat(cluster.admin().read(lane)).as("while the holder is away").hasSameSizeAs(sends);
    }
    world.network().heal();
    cluster.awaitWhole();
    assertThat(cluster.admin().read(lane)).hasSameSizeAs(sends);
  }
}
