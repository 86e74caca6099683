package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 3 and 6 are one of three zones. It is lost, and its replicas go to the other two. */
class LostZoneTest {
  private final World world = World.scripted();
  private final SimCluster cluster = SimCluster.launch(world, 6, 3, Tuning.DEFAULT);
  private final SimAdmin admin = cluster.admin();

  @BeforeEach
  void loseTheZone() {
    cluster.awaitWhole();
    admin.createTopic("orders", 6, TopicSettings.DEFAULT);
    List.of(2, 5).forEach(it -> cluster.nodes().get(it).machine().losePower());
    world.runFor(120 * SECOND);
    assertThat(admin.view().logs().stream().flatMap(it -> it.replicas().stream()))
        .noneMatch(it -> it.node() % 3 == 0);
    assertThat(down()).singleElement().matches(it -> it.id() % 3 == 0);
  }

  @Test
  void itsLastNodeStaysListedThroughAnElectionUntilItIsDrained() {
    SimNode controller = cluster.leaderOf(0);
    controller.machine().kill();
    controller.start();
    world.runFor(60 * SECOND);
    SimProducer producer = cluster.producer("orders");
    List<Sent> sends = IntStream.range(0, 60).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(5 * SECOND);
    assertThat(sends).allMatch(Sent::isSaved);
    assertThat(down()).hasSize(1);

    admin.call(new Operation.DrainNode(down().getFirst().id(), true), Result.Done.class);
    world.runFor(5 * SECOND);
    assertThat(down()).isEmpty();
  }

  @Test
  void orUntilAnotherNodeOfTheZoneJoins() {
    cluster.nodes().get(down().getFirst().id() == 3 ? 5 : 2).start();
    world.runFor(120 * SECOND);

    assertThat(down()).isEmpty();
    assertThat(admin.view().logs())
        .allSatisfy(
            log -> assertThat(log.voters()).map(it -> it.node() % 3).doesNotHaveDuplicates());
  }

  private List<NodeStatus> down() {
    return admin.view().nodes().stream().filter(it -> !it.up()).toList();
  }
}
