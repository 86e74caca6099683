package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Overload must cost time, and end when its cause does. Each node here can pass only so many
 * packets a second, through one queue, so Raft's messages wait behind whatever clients are made to
 * send.
 */
@Execution(ExecutionMode.CONCURRENT)
class OverloadTest {
  private static final int NODES = 12;
  private static final int PRODUCERS = 1_000;
  private static final int PACKETS_PER_SECOND = 20_000;
  private static final int BYTES_PER_SECOND = 25 << 20;

  /** An append and its answer are two packets, so with Raft's own this is about half of a node. */
  private static final int HALF_LOAD = 4_000;

  enum Way {
    DIRECT(NODES),
    RELAYED(3);

    final int connections;

    Way(int connections) {
      this.connections = connections;
    }
  }

  private final Shop shop = Shop.byHand(NODES, NODES);
  private final LaneInfo lane = shop.startingLaneOf("hot");
  private final Machine leader = shop.cluster.leaderOf(lane.log()).machine();
  private Traffic hot;
  private Traffic others;

  @ParameterizedTest
  @EnumSource
  void aBusyLogThatLosesItsLeaderElectsOneAndCatchesUp(Way way) {
    start(way);
    int terms = terms();
    leader.kill();
    shop.run(4);

    assertThat(terms() - terms).as("elections").isLessThanOrEqualTo(2);
    finish();
    assertThat(hot.acknowledgements().longest()).isLessThan(5_000);
  }

  @ParameterizedTest
  @EnumSource
  void aStallOfABusyLogsMajorityEndsWithTheStall(Way way) {
    start(way);
    List<Machine> stalled = replicas().stream().limit(2).toList();
    stalled.forEach(Machine::pause);
    shop.run(2);
    stalled.forEach(Machine::resume);
    shop.run(5);

    finish();
    assertThat(hot.acknowledgements().longest()).isLessThan(5_000);
  }

  @ParameterizedTest
  @EnumSource
  void moreThanALeaderCanTakeCostsNoElectionAndLittleThroughput(Way way) {
    start(way);
    int terms = terms();
    long saved = saved();
    hot.at(4 * HALF_LOAD);
    shop.run(4);
    long savedPerSecond = (saved() - saved) / 4;
    hot.at(HALF_LOAD);
    shop.run(6);

    assertThat(terms()).isEqualTo(terms);
    assertThat(savedPerSecond).isGreaterThan(PACKETS_PER_SECOND / 2 * 7 / 10);
    finish();
  }

  @Test
  void producersDoNotPesterALogThatHasNoLeader() {
    start(Way.DIRECT);
    List<Machine> replicas = replicas();
    shop.world.network().partition(replicas.subList(0, 1), replicas.subList(1, 3));
    shop.world.network().partition(replicas.subList(1, 2), replicas.subList(2, 3));
    shop.run(2);
    List<SimNetwork.Frame> frames = framesTo(replicas.getLast());
    shop.run(1);

    assertThat(frames.size()).as("frames for one replica").isLessThan(3 * PRODUCERS);
  }

  @Test
  void entriesGoOnlyOnceToAFollowerThatIsSlowToAnswer() {
    shop.run(1); // It must have answered for the entry that made the lane, or no more is due.
    Machine follower = replicas().getLast();
    List<SimNetwork.Frame> frames = framesTo(follower);
    follower.pause();
    shop.producers.getFirst().send("hot", "order", 100_000);
    shop.run(1);

    assertThat(frames.stream().filter(it -> it.bytes().length > 100_000).count()).isOne();
  }

  @Test
  void aWayThatHasOnlyGrownLongerIsNotTakenForACrowdedOne() {
    SimProducer producer = shop.producers.getFirst();
    hot = shop.merchant("hot").from(List.of(producer)).at(500);
    shop.run(2);
    shop.world.network().impair(producer.machine(), 200 * MILLISECOND, 0);
    shop.run(10);
    shop.close();

    assertThat(hot.acknowledgements().longest()).isLessThan(5_000);
    assertThat(hot.acknowledgements().lastSecond().longest()).isLessThan(250);
  }

  private void start(Way way) {
    ProducerOptions options = ProducerOptions.DEFAULT.withDirectConnections(way.connections);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, options))
            .limit(PRODUCERS)
            .toList();
    shop.run(1);
    shop.cluster.nodes().forEach(it -> it.machine().narrow(PACKETS_PER_SECOND, BYTES_PER_SECOND));
    hot = shop.merchant("hot").from(producers).ofBytes(200).ofOrdersAtOnce(100_000).at(HALF_LOAD);
    List<String> keys =
        shop.startingLanes.stream()
            .filter(it -> !it.equals(lane))
            .map(it -> Shop.keysIn(it.range(), 1).getFirst())
            .toList();
    others = shop.merchants(keys).from(producers).ofOrdersAtOnce(100_000).at(1_000);
    shop.run(1);
  }

  /** While the load goes on, all is well again. */
  private void finish() {
    long now = shop.world.now();
    shop.run(1);
    hot.stop();
    others.stop();
    shop.close();
    assertThat(hot.acknowledgements().since(now).p99()).isLessThan(Shop.QUIET_MILLIS);
    assertThat(others.acknowledgements().since(now).p99()).isLessThan(Shop.QUIET_MILLIS);
  }

  private List<SimNetwork.Frame> framesTo(Machine machine) {
    List<SimNetwork.Frame> frames = new ArrayList<>();
    shop.world
        .network()
        .tap(
            frame -> {
              if (frame.to() == machine) {
                frames.add(frame);
              }
              return 0;
            });
    return frames;
  }

  private long saved() {
    return hot.sends().stream().filter(Sent::isSaved).count();
  }

  private List<Machine> replicas() {
    LogInfo log = shop.admin.view().logs().get(lane.log());
    return log.wanted().stream()
        .map(it -> shop.cluster.nodes().get(it.node() - 1).machine())
        .toList();
  }

  /** The sum of every log's term, as the nodes that are up know them. */
  private int terms() {
    return shop.cluster.nodes().stream()
        .filter(it -> it.machine().isUp())
        .map(SimNode::broker)
        .mapToInt(it -> it.view().logs().stream().mapToInt(LogInfo::term).sum())
        .max()
        .orElseThrow();
  }
}
