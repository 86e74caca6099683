package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six nodes in three zones, whose logs take about two minutes each to copy. */
class ShortOutageTest {
  private static final LogSettings SLOW_COPIES =
      new LogSettings(16 << 10, 32_768, 16 << 10, 8_000, 4 << 20, false);

  private final World world = World.scripted();
  private final SimCluster cluster = SimCluster.found(world, 6, 3, SLOW_COPIES, Tuning.DEFAULT);
  private final SimNode last = cluster.nodes().getLast();
  private final List<List<ReplicaId>> placed;

  ShortOutageTest() {
    cluster.awaitWhole();
    cluster.admin().createTopic("t", 6, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer("t");
    for (int round = 0; round < 60; round++) {
      int first = 50 * round;
      IntStream.range(first, first + 50).forEach(i -> producer.send("m" + i, "", 2_000));
      cluster.await("all are answered", () -> producer.pending() == 0);
    }
    world.runFor(5 * SECOND);
    placed = wanted();
  }

  @ParameterizedTest(name = "a zone: {0}")
  @ValueSource(booleans = {false, true})
  void aRebootMovesNoLogThatTakesLongerToCopy(boolean zone) {
    List<SimNode> away = awayWith(zone);
    away.forEach(SimNode::stop);

    assertThat(world.runUntil(() -> !wanted().equals(placed), 60 * SECOND)).isFalse();
    away.forEach(SimNode::start);
    assertThat(world.runUntil(() -> !wanted().equals(placed), 30 * SECOND)).isFalse();
  }

  @ParameterizedTest(name = "a zone: {0}")
  @ValueSource(booleans = {false, true})
  void movesAreCalledOffWhenTheOldReplicasReturn(boolean zone) {
    List<SimNode> away = awayWith(zone);
    leaveUntilMoving(away);
    for (SimNode node : away) {
      node.start();
      world.runFor(2 * SECOND);
    }

    assertThat(wanted()).isEqualTo(placed);
    assertThat(world.runUntil(() -> !wanted().equals(placed), 30 * SECOND)).isFalse();
    cluster.finish();
  }

  @Test
  void aNewControllerCallsThemOffToo() {
    leaveUntilMoving(List.of(last));
    SimNode controller = cluster.leaderOf(Ids.CONTROLLER_LOG);
    controller.machine().kill();
    controller.start();
    world.runFor(5 * SECOND);
    last.start();
    world.runFor(3 * SECOND);

    assertThat(wanted()).isEqualTo(placed);
  }

  @Test
  void theyGoOnIfItReturnsEmpty() {
    leaveUntilMoving(List.of(last));
    var moving = wanted();
    last.machine().disk().wipe();
    last.start();
    world.runFor(5 * SECOND);

    assertThat(wanted()).isEqualTo(moving);
  }

  @Test
  void aNodeThatKeepsFailingIsTakenBackOnce() {
    leaveUntilMoving(List.of(last));
    last.start();
    world.runFor(5 * SECOND);
    assertThat(wanted()).isEqualTo(placed);

    leaveUntilMoving(List.of(last));
    var moving = wanted();
    last.start();
    world.runFor(5 * SECOND);

    assertThat(wanted()).isEqualTo(moving);
  }

  @Test
  void aDrainGoesOnThroughARestart() {
    leaveUntilMoving(List.of(last));
    cluster.admin().call(new Operation.DrainNode(last.id(), true));
    var moving = wanted();
    last.start();
    world.runFor(5 * SECOND);

    assertThat(wanted()).isEqualTo(moving);
  }

  private List<SimNode> awayWith(boolean zone) {
    return cluster.nodes().stream()
        .filter(it -> zone ? it.zone().equals(last.zone()) : it == last)
        .toList();
  }

  private void leaveUntilMoving(List<SimNode> away) {
    away.forEach(it -> it.machine().losePower());
    assertThat(world.runUntil(() -> !wanted().equals(placed), 300 * SECOND)).isTrue();
    world.runFor(10 * SECOND);
  }

  /** Of the logs of lanes, as a node that stays up knows them. */
  private List<List<ReplicaId>> wanted() {
    return cluster.nodes().get(3).broker().view().logs().stream()
        .skip(1)
        .map(LogInfo::wanted)
        .toList();
  }
}
