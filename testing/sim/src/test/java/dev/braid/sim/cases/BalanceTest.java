package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Twelve nodes whose hosts steal unequal shares of their time, in stalls too short to make a send
 * late. So only how full a loop is tells them apart.
 */
class BalanceTest {

  private static final int NODES = 12;
  private static final int LOG = 5;
  private static final double USUAL = 0.35;
  private static final double SLOW = 0.82;

  /** By node. */
  private final double[] stolen = new double[NODES + 1];

  private Shop shop;

  @Test
  void aNodeThatIsNearlyFullHandsItsLogOverAndGetsItBackOnlyOnceItHasRoom() {
    start(World.scripted(), Format.CURRENT);
    int slow = leaderOf(LOG);
    int elections = elections();
    stolen[slow] = SLOW;
    shop.run(4);
    assertThat(leaderOf(LOG)).isNotEqualTo(slow);

    shop.run(10);
    stolen[slow] = USUAL;
    shop.run(40);
    assertThat(elections() - elections).as("it may only seem to have room").isOne();

    shop.run(20);
    assertThat(leaderOf(LOG)).isEqualTo(slow);
    assertThat(shop.seals()).isEmpty();
    shop.close();
  }

  @Test
  void aLogWhoseNodesAreAllNearlyFullLendsItsLanesAndTheyStayAway() {
    start(World.scripted(), Format.CURRENT);
    List<Integer> slow = votersOf(LOG);
    slow.forEach(node -> stolen[node] = SLOW);
    shop.run(14);
    int seals = shop.seals().size();
    shop.run(12);

    assertThat(shop.openLanes()).filteredOn(it -> it.log() == LOG).hasSizeLessThanOrEqualTo(1);
    assertThat(shop.seals()).hasSize(seals).allMatch(it -> it.kind() == Seal.Kind.MOVE);
    assertThat(shop.openLanes())
        .filteredOn(it -> it.epoch() > shop.startingLanes.getFirst().epoch())
        .noneMatch(it -> slow.contains(leaderOf(it.log())));
    shop.close();
  }

  @ParameterizedTest(name = "its follower {0} is slow")
  @ValueSource(ints = {1, 2})
  void afterAFailoverTheLogGoesToTheSurvivorWithRoom(int follower) {
    start(World.scripted(), Format.CURRENT);
    List<Integer> voters = votersOf(LOG);
    stolen[voters.get(follower)] = SLOW;
    shop.run(6);
    node(voters.getFirst()).machine().kill();
    shop.run(1.5);

    assertThat(leaderOf(LOG)).isEqualTo(voters.get(3 - follower));
  }

  @Test
  void aLeaderWithRoomDoesNotGiveWayToTheSlowFollowerThatItWaitsFor() {
    start(World.scripted(), Format.CURRENT);
    List<Integer> voters = votersOf(LOG);
    node(voters.get(2)).machine().kill();
    stolen[voters.get(1)] = SLOW;
    node(voters.get(1)).machine().disk().syncTime(40 * Clock.MILLISECOND);
    shop.run(5);

    assertThat(leaderOf(LOG)).isEqualTo(voters.getFirst());
    assertThat(shop.marks("log.gave_way")).isZero();
  }

  @Test
  void aNodeThatGaveWayStillTakesItsLogBackFromOneThatIsFull() {
    start(World.scripted(), Format.CURRENT);
    List<Integer> voters = votersOf(LOG);
    for (int i = 0; i < 100 && shop.marks("log.gave_way") == 0; i++) {
      node(voters.getFirst()).machine().stall(20 * Clock.MILLISECOND);
      shop.run(0.11);
    }
    shop.run(1);
    assertThat(shop.marks("log.gave_way")).isOne();
    assertThat(leaderOf(LOG)).isNotEqualTo(voters.getFirst());

    voters.subList(1, 3).forEach(node -> stolen[node] = SLOW);
    shop.run(12);
    assertThat(leaderOf(LOG)).isEqualTo(voters.getFirst());
  }

  @Test
  void aSplitsChildrenGoToNodesWithRoomThoughOthersHaveLessLoad() {
    start(World.scripted(), Format.CURRENT);
    List<Integer> busy = IntStream.rangeClosed(1, NODES).filter(it -> it % 2 == 0).boxed().toList();
    busy.forEach(node -> stolen[node] = 0.65);
    shop.run(6);
    LaneInfo parent = shop.startingLaneOf("hot");
    shop.admin.split(parent.id(), 6);

    assertThat(shop.openLanes())
        .filteredOn(it -> it.parents().contains(parent.id()))
        .hasSize(6)
        .noneMatch(it -> busy.contains(leaderOf(it.log())));
  }

  @ParameterizedTest(name = "{0} is stolen from each")
  @ValueSource(doubles = {0.7, SLOW})
  void nothingMovesWhenEveryNodeIsAsFull(double share) {
    start(World.scripted(), Format.CURRENT);
    int elections = elections();
    Arrays.fill(stolen, share);
    shop.run(20);

    assertThat(elections()).isEqualTo(elections);
    assertThat(shop.seals()).isEmpty();
    shop.close();
  }

  @Test
  void aClusterOfFormat5DealsNothingUntilItIsRaised() {
    start(World.scripted(), 5);
    int slow = leaderOf(LOG);
    stolen[slow] = SLOW;
    shop.run(6);
    assertThat(leaderOf(LOG)).isEqualTo(slow);

    shop.admin.call(new Operation.RaiseFormat(Format.CURRENT));
    shop.run(3);
    assertThat(leaderOf(LOG)).isNotEqualTo(slow);
    shop.close();
  }

  private void start(World world, int format) {
    SimCluster cluster =
        SimCluster.found(world, NODES, 3, LogSettings.DEFAULT, Shop.mergingAfter(3), format);
    cluster.awaitWhole();
    shop = new Shop(world, cluster, 4 * NODES, TopicSettings.DEFAULT);
    cluster.nodes().forEach(it -> it.machine().limitCpu(40_000));
    Arrays.fill(stolen, USUAL);
    steal();
    shop.merchants(
            shop.startingLanes.stream().map(it -> Shop.keysIn(it.range(), 1).getFirst()).toList())
        .ofOrdersAtOnce(100_000)
        .at(150 * NODES);
    shop.run(3);
  }

  private void steal() {
    for (int id = 1; id <= NODES; id++) {
      node(id).machine().stall((long) (2 * stolen[id] * MILLISECOND));
    }
    shop.world.after(2 * MILLISECOND, this::steal);
  }

  private SimNode node(int id) {
    return shop.cluster.nodes().get(id - 1);
  }

  private int leaderOf(int log) {
    return shop.cluster.nodes().indexOf(shop.cluster.leaderOf(log)) + 1;
  }

  /** The one that should lead comes first. */
  private List<Integer> votersOf(int log) {
    return shop.admin.view().log(log).orElseThrow().wanted().stream().map(ReplicaId::node).toList();
  }

  private int elections() {
    return shop.admin.view().logs().stream().mapToInt(LogInfo::term).sum();
  }
}
