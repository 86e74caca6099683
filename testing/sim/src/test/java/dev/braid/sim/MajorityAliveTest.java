package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Documented limits under which writes stop until an operator acts, though most of each log's
 * replicas are running on intact disks. In each test, the first case is the control.
 */
class MajorityAliveTest {
  private static final String TOPIC = "orders";
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final long MIB = 1 << 20;
  private static final Tuning SMALL_RESERVE =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, 4 * MIB);
  private static final LogSettings SMALL_SEGMENTS =
      new LogSettings(1 << 20, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  /**
   * Without a pledge it would wait for both other replicas, and no repair starts without a leader.
   */
  @ParameterizedTest(name = "a second replica restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aRestartAfterTheLossOfAMachineStopsNoLog(boolean restarts) {
    SimCluster cluster = SimCluster.start(6);
    cluster.admin().createTopic(TOPIC, 6, FIXED);
    LaneInfo lane = laneAwayFromTheController(cluster);
    SimProducer producer = cluster.producer(TOPIC);
    List<SimNode> followers = followersOf(cluster, lane);
    followers.getFirst().destroy();
    cluster.world().runFor(10 * SECOND);
    if (restarts) {
      followers.getLast().machine().kill();
      followers.getLast().start();
    }
    cluster.world().runFor(600 * SECOND);

    Sent sent = producer.send(keyIn(lane), "");
    cluster.world().runFor(5 * SECOND);
    assertThat(sent.isSaved()).as("saved, 10 minutes later").isTrue();
  }

  /** The log cannot commit the delete that would let its full follower catch up. */
  @ParameterizedTest(name = "the other follower is lost: {0}")
  @ValueSource(booleans = {false, true})
  void aDeleteFreesAFullFollowerAfterTheOtherIsLost(boolean lost) {
    SimCluster cluster = SimCluster.start(6, SMALL_SEGMENTS, SMALL_RESERVE);
    cluster.admin().createTopic(TOPIC, 6, FIXED);
    cluster.admin().createTopic("clicks", 6, FIXED);
    LaneInfo lane = laneAwayFromTheController(cluster);
    LaneInfo clicks =
        cluster.admin().openLanes("clicks").stream()
            .filter(it -> it.log() == lane.log())
            .findFirst()
            .orElseThrow();
    SimProducer producer = cluster.producer(TOPIC);
    List<SimNode> followers = followersOf(cluster, lane);
    followers.getLast().machine().disk().leaveFree(10 * MIB);
    write(cluster, cluster.producer("clicks"), List.of(clicks), 1_500);
    if (lost) {
      followers.getFirst().destroy();
    }
    cluster.world().runFor(5 * SECOND);
    cluster.admin().call(new Operation.DeleteTopic("clicks"));
    cluster.world().runFor(600 * SECOND);

    Sent sent = producer.send(keyIn(lane), "");
    cluster.world().runFor(5 * SECOND);
    assertThat(sent.isSaved()).as("saved, 10 minutes after the delete").isTrue();
  }

  /** No topic has a quota (promise 9). */
  @ParameterizedTest(name = "{0} rounds of clicks")
  @ValueSource(ints = {10, 200})
  void oneTopicsProducerStopsNoOtherTopic(int rounds) {
    SimCluster cluster = SimCluster.start(3, SMALL_SEGMENTS, SMALL_RESERVE);
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(20 * MIB));
    cluster.admin().createTopic(TOPIC, 3, FIXED);
    cluster.admin().createTopic("clicks", 6, FIXED);
    write(cluster, cluster.producer("clicks"), cluster.admin().openLanes("clicks"), rounds);
    cluster.world().runFor(120 * SECOND);

    Sent sent = cluster.producer(TOPIC).send("merchant", "");
    cluster.world().runFor(5 * SECOND);
    assertThat(sent.isSaved()).isTrue();
  }

  private static LaneInfo laneAwayFromTheController(SimCluster cluster) {
    cluster.world().runFor(10 * SECOND);
    return cluster.admin().openLanes(TOPIC).stream()
        .filter(it -> followersOf(cluster, it).getFirst().id() > 3)
        .findFirst()
        .orElseThrow();
  }

  private static List<SimNode> followersOf(SimCluster cluster, LaneInfo lane) {
    SimNode leader = cluster.leaderOf(lane.log());
    return cluster.admin().view().log(lane.log()).orElseThrow().voters().stream()
        .map(voter -> cluster.nodes().get(voter.node() - 1))
        .filter(it -> it != leader)
        .sorted((one, other) -> other.id() - one.id())
        .toList();
  }

  private static void write(
      SimCluster cluster, SimProducer producer, List<LaneInfo> lanes, int rounds) {
    List<String> keys = lanes.stream().map(MajorityAliveTest::keyIn).toList();
    for (int round = 0; round < rounds; round++) {
      keys.forEach(key -> producer.send(key, "", 20_000));
      cluster.world().runFor(20 * MILLISECOND);
    }
  }

  private static String keyIn(LaneInfo lane) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "m" + i)
        .filter(key -> lane.range().contains(Position.of(key, "")))
        .findFirst()
        .orElseThrow();
  }
}
