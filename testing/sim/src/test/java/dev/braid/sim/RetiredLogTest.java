package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log has some of its three replicas on the controller's nodes. */
class RetiredLogTest {
  private final World world = World.scripted();
  private SimCluster cluster;
  private List<SimNode> controller;

  /** Those that have the controller come first. */
  private List<SimNode> three;

  private SimProducer producer;

  @ParameterizedTest(name = "{0} shared")
  @ValueSource(ints = {1, 2})
  void itsOldDisksAcknowledgeNothingOutOfTheClustersReach(int shared) {
    start(shared);
    world.network().isolate(producer.machine());
    List<SimNode> two = three.subList(1, 3);
    List<SimDisk.Backup> copies = two.stream().map(it -> it.machine().disk().backUp()).toList();
    three.getFirst().machine().losePower();
    for (SimNode node : three) {
      world.runFor(3 * SECOND);
      cluster.admin().call(new Operation.DrainNode(node.id(), true), Result.Done.class);
      world.runFor(12 * SECOND);
    }
    two.forEach(it -> it.machine().kill());
    world.runFor(5 * SECOND);

    world.network().heal();
    for (SimNode later : cluster.nodes()) {
      if (!three.contains(later)) {
        three.forEach(it -> world.network().cut(later.machine(), it.machine()));
        world.network().cut(later.machine(), producer.machine());
      }
    }
    two.forEach(it -> it.machine().disk().restore(copies.get(two.indexOf(it))));
    three.forEach(SimNode::start);
    Sent stray = producer.send("merchant", "");
    world.runFor(20 * SECOND);

    assertThat(stray.isSaved()).as("acknowledged by old disks").isFalse();
  }

  @ParameterizedTest(name = "{0} shared")
  @ValueSource(ints = {1, 2})
  void itGoesOnAfterAPowerCutThatStopsTheController(int shared) {
    start(shared);
    cluster.nodes().forEach(it -> it.machine().losePower());
    controller.stream().filter(it -> !three.contains(it)).forEach(SimNode::destroy);
    cluster.nodes().stream().filter(it -> !it.isDestroyed()).forEach(SimNode::start);

    Sent sent = producer.send("merchant", "");
    world.runFor(5 * SECOND);

    assertThat(sent.isSaved()).as("saved within 5 s").isTrue();
  }

  private void start(int shared) {
    cluster = SimCluster.launch(world, shared == 1 ? 9 : 7, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    world.runFor(5 * SECOND);
    List<LogInfo> logs = cluster.admin().view().logs();
    controller = nodesOf(logs.getFirst());
    three =
        logs.stream()
            .map(this::nodesOf)
            .filter(it -> it.stream().filter(controller::contains).count() == shared)
            .findFirst()
            .orElseThrow()
            .stream()
            .sorted(Comparator.comparing(it -> !controller.contains(it)))
            .toList();
    Rollback.moveTo(cluster.admin(), "orders", three.stream().map(SimNode::id).toList());
    world.runFor(3 * SECOND);
    producer = cluster.producer("orders");
  }

  private List<SimNode> nodesOf(LogInfo log) {
    return log.voters().stream().map(it -> cluster.nodes().get(it.node() - 1)).toList();
  }
}
