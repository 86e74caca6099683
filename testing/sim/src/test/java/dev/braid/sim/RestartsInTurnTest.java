package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log is on nodes 4 to 6, and the controller on nodes 1 to 3. */
class RestartsInTurnTest {
  private final World world = World.scripted();
  private SimCluster cluster;
  private SimProducer producer;
  private List<SimNode> voters;
  private int log;

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {Format.FIRST_ROLLING, 5, Format.CURRENT})
  void aRestartBeforeTheControllersOutageDoesNotCountDuringIt(int format) {
    start(format);
    SimNode leader = cluster.leaderOf(log);
    List<SimNode> followers = voters.stream().filter(it -> it != leader).toList();
    restart(followers.getFirst());
    stopTheController();

    restart(leader);
    cluster.leaderOf(log).machine().kill();

    assertThatItServes();
  }

  @Test
  void allMayRestartInTurnWithoutTheController() {
    start(Format.CURRENT);
    stopTheController();

    for (int round = 0; round < 2; round++) {
      voters.forEach(this::restart);
    }
  }

  @Test
  @KnownBug(value = "restart-without-a-controller", failure = "saved within 5 s")
  void orTogether() {
    start(Format.CURRENT);
    stopTheController();

    voters.forEach(it -> it.machine().losePower());
    voters.forEach(SimNode::start);

    assertThatItServes();
  }

  @ParameterizedTest(name = "for the controller's nodes: {0}")
  @ValueSource(booleans = {false, true})
  void aVouchEndsTheWaitAfterAPowerCutThatDestroysANode(boolean forTheController) {
    start(Format.CURRENT);
    cluster.nodes().forEach(it -> it.machine().losePower());
    cluster.nodes().get(2).destroy();
    cluster.nodes().stream().filter(it -> !it.isDestroyed()).forEach(SimNode::start);
    world.runFor(5 * SECOND);

    (forTheController ? cluster.nodes().subList(0, 2) : voters).forEach(cluster.admin()::vouch);

    assertThatItServes();
  }

  private void start(int format) {
    cluster = SimCluster.launch(world, 6, 3, Tuning.DEFAULT, format);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    log = Rollback.moveTo(cluster.admin(), "orders", List.of(4, 5, 6)).log();
    voters = cluster.nodes().subList(3, 6);
    producer = cluster.producer("orders");
    assertThatItServes();
  }

  private void stopTheController() {
    cluster.nodes().subList(0, 2).forEach(it -> it.machine().kill());
    assertThatItServes();
  }

  private void restart(SimNode node) {
    node.machine().kill();
    assertThatItServes();
    node.start();
    assertThatItServes();
  }

  private void assertThatItServes() {
    Sent sent = producer.send("merchant", "");
    world.runFor(5 * SECOND);
    assertThat(sent.isSaved()).as("saved within 5 s").isTrue();
  }
}
