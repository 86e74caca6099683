package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacements that cannot finish as they were first planned. */
class StalledRepairTest {
  private static final String TOPIC = "orders";
  private static final long MIB = 1 << 20;
  private static final long RESERVE = 4 * MIB;
  private static final Tuning TUNING =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, RESERVE);
  private static final LogSettings LOG =
      new LogSettings(1 << 20, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  private final World world = World.scripted();
  private SimCluster cluster;

  enum Trouble {
    NONE,
    FULL_DISK,
    CUT_FROM_THE_LEADER
  }

  /** Other nodes could take it. With 8, the first choice is the node that leads the controller. */
  @ParameterizedTest
  @CsvSource({"NONE, 8", "FULL_DISK, 8", "CUT_FROM_THE_LEADER, 8", "CUT_FROM_THE_LEADER, 10"})
  void aLostReplicaGoesElsewhereIfItsFirstNewHomeCannotTakeIt(Trouble trouble, int nodes) {
    start(nodes);
    write(500);
    int log =
        cluster.admin().view().logs().stream()
            .filter(it -> it.voters().stream().allMatch(voter -> voter.node() > 3))
            .findFirst()
            .orElseThrow()
            .id();
    SimNode leader = cluster.leaderOf(log);
    SimNode lost = cluster.nodes().get(info(log).wanted().getLast().node() - 1);

    lost.destroy();
    assertThat(
            world.runUntil(() -> !leader.broker().view().logs().get(log).isSettled(), 60 * SECOND))
        .isTrue();
    LogInfo planned = leader.broker().view().logs().get(log);
    SimNode newcomer =
        planned.wanted().stream()
            .filter(it -> !planned.voters().contains(it))
            .map(it -> cluster.nodes().get(it.node() - 1))
            .findFirst()
            .orElseThrow();
    switch (trouble) {
      case NONE -> {}
      case FULL_DISK -> newcomer.machine().disk().leaveFree(RESERVE / 2);
      case CUT_FROM_THE_LEADER ->
          world.network().partition(List.of(leader.machine()), List.of(newcomer.machine()));
    }

    world.runFor(120 * SECOND);

    assertThat(info(log).voters()).noneMatch(voter -> voter.node() == lost.id());
  }

  /**
   * The node that is drained leads a log, and the followers that it could hand over to are full.
   */
  @ParameterizedTest(name = "full: {0}")
  @ValueSource(booleans = {false, true})
  void aNodeOfAFullClusterCanBeDrainedToALargerOne(boolean full) {
    start(3);
    write(300);
    if (full) {
      cluster.nodes().forEach(node -> node.machine().disk().leaveFree(RESERVE - MIB));
    }
    world.runFor(5 * SECOND);
    SimNode small = cluster.leaderOf(1);

    cluster.addNode();
    cluster.await("it has joined", () -> small.broker().view().nodes().size() == 4);
    cluster.admin().call(new Operation.DrainNode(small.id(), true), Result.Done.class);
    world.runFor(120 * SECOND);

    assertThat(small.broker().report().replicas()).isEmpty();
  }

  private void start(int nodes) {
    cluster = SimCluster.start(world, nodes, LOG, TUNING);
    cluster.admin().createTopic(TOPIC, nodes, TopicSettings.DEFAULT.withSplitting(false));
  }

  private LogInfo info(int log) {
    return cluster.admin().view().logs().get(log);
  }

  private void write(int messages) {
    SimProducer producer = cluster.producer(TOPIC);
    IntStream.range(0, messages).forEach(i -> producer.send("m" + i, "", 20_000));
    cluster.await("all are answered", () -> producer.pending() == 0);
  }
}
