package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.node.SavedMetadata;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the guards against a controller's lost changes cost when no disk has gone back. */
class ControllerInDoubtTest {
  private static final Operation CREATE =
      new Operation.CreateTopic("new", 6, TopicSettings.DEFAULT);

  private final SimCluster cluster = SimCluster.start(6);
  private final World world = cluster.world();
  private final List<SimNode> nodes = List.copyOf(cluster.nodes());
  private final SimNode absent = nodes.getLast();

  enum WayOut {
    IT_RETURNS,
    IT_RETURNS_EMPTY,
    ITS_PEERS_ARE_VOUCHED_FOR,
    IT_IS_DRAINED
  }

  @ParameterizedTest
  @EnumSource
  void aLogThatWaitsForANodeHoldsUpNewTopicsUntil(WayOut way) {
    nodes.forEach(it -> it.machine().kill());
    nodes.subList(0, 5).forEach(SimNode::start);
    assertThat(cluster.admin().call(CREATE).toString()).contains("nodes [6]", "node drain");

    switch (way) {
      case IT_RETURNS -> absent.start();
      case IT_RETURNS_EMPTY -> cluster.replace(absent);
      case ITS_PEERS_ARE_VOUCHED_FOR -> nodes.subList(0, 5).forEach(cluster.admin()::vouch);
      case IT_IS_DRAINED ->
          cluster.admin().call(new Operation.DrainNode(6, true), Result.Done.class);
    }

    cluster.admin().call(CREATE, Result.Done.class);
  }

  @Test
  void aLogThatHasStoppedForGoodHoldsUpNothing() {
    world.runFor(2 * SECOND);
    nodes.forEach(it -> it.machine().kill());
    nodes.subList(3, 6).forEach(it -> it.machine().disk().wipe());
    nodes.forEach(SimNode::start);

    cluster.admin().call(CREATE, Result.Done.class);

    world.runFor(10 * SECOND);
    assertThat(cluster.isWhole()).isFalse();
  }

  @Test
  void norDoesANodeThatWasReplacedBeforeTheRestart() {
    absent.machine().kill();
    world.runFor(60 * SECOND);
    nodes.subList(0, 3).forEach(it -> it.machine().kill());
    nodes.subList(0, 3).forEach(SimNode::start);

    cluster.admin().call(CREATE, Result.Done.class);
  }

  /** The doubt of the last restart has ended, and an election raises none. */
  @Test
  void norALogThatStopsBeforeAFailover() {
    nodes.forEach(it -> it.machine().kill());
    nodes.forEach(SimNode::start);
    cluster.awaitWhole();
    nodes.subList(3, 6).forEach(it -> it.machine().kill());
    cluster.leaderOf(0).machine().kill();

    cluster.admin().call(CREATE, Result.Done.class);
  }

  /** They get the catalog from their leader, so no write waits for the controller. */
  @Test
  void followersThatMissANewCatalogSaveItBeforeTheyAcknowledge() {
    cluster.admin().createTopic("orders", 12, TopicSettings.DEFAULT);
    world.runFor(10 * SECOND);
    SimNode controller = cluster.leaderOf(0);
    String key =
        IntStream.range(0, 100)
            .mapToObj(i -> "m" + i)
            .filter(it -> !votersOf(it).contains(controller))
            .findFirst()
            .orElseThrow();
    List<SimNode> followers = new ArrayList<>(votersOf(key));
    followers.remove(cluster.leaderOf(cluster.admin().laneOf("orders", key, "").log()));
    SimProducer producer = cluster.producer("orders");
    world
        .network()
        .partition(
            List.of(controller.machine()), followers.stream().map(SimNode::machine).toList());

    cluster.admin().call(CREATE, Result.Done.class);
    world.runFor(30 * MILLISECOND);
    Sent sent = producer.send(key, "");
    world.runFor(20 * MILLISECOND);

    assertThat(sent.isSaved()).isTrue();
    assertThat(followers)
        .map(it -> SavedMetadata.read((Files) it.machine().disk().open(SavedMetadata.FOLDER)))
        .allMatch(saved -> saved.orElseThrow().image().view().topic("new").isPresent());
  }

  private List<SimNode> votersOf(String key) {
    int log = cluster.admin().laneOf("orders", key, "").log();
    return cluster.admin().view().log(log).orElseThrow().voters().stream()
        .map(it -> nodes.get(it.node() - 1))
        .toList();
  }
}
