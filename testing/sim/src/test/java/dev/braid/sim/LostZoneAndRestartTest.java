package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller replaces its own replica as soon as that one's zone is down. */
class LostZoneAndRestartTest {
  private final World world = World.scripted();
  private final SimCluster cluster =
      SimCluster.found(world, 9, 3, LogSettings.DEFAULT, Tuning.DEFAULT);
  private final List<SimNode> founders;

  LostZoneAndRestartTest() {
    cluster.awaitWhole();
    cluster.admin().createTopic("t", 9, TopicSettings.DEFAULT.withSplitting(false));
    world.runFor(5 * SECOND);
    founders = voters();
  }

  @ParameterizedTest(name = "voter {0} is lost with its zone, and voter {1} reboots")
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void aLostZoneAndOneRestartStopNoLog(int lost, int rebooted) {
    zoneOf(founders.get(lost)).forEach(it -> it.machine().losePower());
    world.runFor(10 * SECOND);
    founders.get(rebooted).machine().losePower();
    world.runFor(SECOND);
    founders.get(rebooted).start();

    SimProducer producer = cluster.producer("t");
    var sends = IntStream.range(0, 200).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(5 * SECOND);

    assertThat(sends).allMatch(it -> it.isSaved());
    assertThat(cluster.nodes()).anyMatch(it -> it.leads(Ids.CONTROLLER_LOG));
  }

  @Test
  void itGoesBackToAZoneThatReturns() {
    List<SimNode> zone = zoneOf(founders.getLast());
    zone.forEach(it -> it.machine().losePower());
    world.runFor(10 * SECOND);
    assertThat(voters()).hasSize(3).doesNotContainAnyElementsOf(zone);

    zone.forEach(SimNode::start);
    world.runFor(5 * SECOND);

    assertThat(voters()).extracting(SimNode::zone).hasSize(3).doesNotHaveDuplicates();
    cluster.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPlannedStopMovesNothingUntilTheZoneIsLost(int voter) {
    zoneOf(founders.get(voter)).forEach(SimNode::stop);
    world.runFor(25 * SECOND);
    assertThat(voters()).isEqualTo(founders);

    world.runFor(15 * SECOND);
    assertThat(voters()).doesNotContain(founders.get(voter));
  }

  @Test
  void aCrashAfterAPlannedRestartIsNotWaitedFor() {
    SimNode node = founders.getLast();
    zoneOf(node).forEach(SimNode::stop);
    world.runFor(5 * SECOND);
    zoneOf(node).forEach(SimNode::start);
    world.runFor(5 * SECOND);
    zoneOf(node).forEach(it -> it.machine().losePower());
    world.runFor(5 * SECOND);

    assertThat(voters()).doesNotContain(node);
  }

  @Test
  void oneNodeOfAZoneIsWaitedFor() {
    founders.getLast().machine().losePower();
    world.runFor(25 * SECOND);

    assertThat(voters()).isEqualTo(founders);
  }

  private List<SimNode> zoneOf(SimNode node) {
    return cluster.nodes().stream().filter(it -> it.zone().equals(node.zone())).toList();
  }

  private List<SimNode> voters() {
    var view = cluster.leaderOf(Ids.CONTROLLER_LOG).broker().view();
    return view.log(Ids.CONTROLLER_LOG).orElseThrow().voters().stream()
        .map(it -> cluster.nodes().get(it.node() - 1))
        .toList();
  }
}
