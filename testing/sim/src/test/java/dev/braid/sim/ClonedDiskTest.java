package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.broker.node.Broker;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node is cut off, and a second machine is started on a snapshot of its disk. Both have the same
 * incarnation. A partition then leaves each of them beside one of the other nodes.
 */
class ClonedDiskTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();

  @ParameterizedTest(name = "node {0} is cloned, and the original survives: {1}")
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void onlyOneCopyActsAsTheNode(int id, boolean keepOriginal) {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    long lane = cluster.admin().openLanes(TOPIC).getFirst().id();
    SimProducer left = cluster.producer(TOPIC);
    SimProducer right = cluster.producer(TOPIC);
    SimNode original = cluster.nodes().get(id - 1);
    List<Machine> others =
        cluster.nodes().stream().filter(it -> it != original).map(SimNode::machine).toList();
    world.network().isolate(original.machine());
    SimNode clone = startACopyOf(original);
    cluster.awaitWhole();

    world.network().heal();
    world
        .network()
        .partition(
            List.of(others.getFirst(), original.machine(), left.machine()),
            List.of(others.getLast(), clone.machine(), right.machine()));
    world.runFor(10 * SECOND);
    List<Sent> sends =
        Stream.of(left, right)
            .flatMap(producer -> Stream.generate(() -> producer.send("m", "")).limit(20))
            .toList();
    world.runFor(10 * SECOND);
    assertThat(sends.subList(0, 20)).as("beside the original").noneMatch(Sent::isSaved);
    assertThat(sends.subList(20, 40)).as("beside the clone").allMatch(Sent::isSaved);

    (keepOriginal ? clone : original).destroy();
    cluster.reinstate(keepOriginal ? original : clone);
    world.network().heal();
    cluster.awaitWhole();
    cluster.finish();
    assertThat(cluster.admin().read(lane)).hasSameSizeAs(sends);
  }

  /** The producer has a link to the original, and is idle until the partition has ended. */
  @ParameterizedTest(name = "node {0} is cloned")
  @ValueSource(ints = {1, 2, 3})
  void theOriginalMayBeLeftRunning(int id) {
    cluster.admin().createTopic(TOPIC, 6, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    assertThatEveryKeyIsSaved(producer);
    SimNode original = cluster.nodes().get(id - 1);
    List<Machine> others =
        cluster.nodes().stream().filter(it -> it != original).map(SimNode::machine).toList();
    world.network().isolate(original.machine());
    SimNode clone = startACopyOf(original);
    cluster.awaitWhole();
    world.network().heal();
    world
        .network()
        .partition(
            List.of(others.getFirst(), original.machine()),
            List.of(others.getLast(), clone.machine()));
    world.runFor(8 * SECOND);

    world.network().heal();

    cluster.awaitWhole();
    world.runFor(10 * SECOND);
    assertThatEveryKeyIsSaved(producer);
  }

  /** Clients reach every node. One that relays from beside the original must not send to it. */
  @ParameterizedTest(name = "node {0} is cloned, and producers have {1} connections")
  @CsvSource({"1, 1", "2, 1", "3, 1", "1, 2", "2, 2", "3, 2"})
  void relayedSendsFindTheCopyThatHasTheMajority(int id, int connections) {
    cluster.admin().createTopic(TOPIC, 6, TopicSettings.DEFAULT.withSplitting(false));
    SimNode original = cluster.nodes().get(id - 1);
    List<Machine> others =
        cluster.nodes().stream().filter(it -> it != original).map(SimNode::machine).toList();
    var options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    List<SimProducer> producers =
        Stream.generate(() -> cluster.startProducer(TOPIC, options)).limit(48).toList();
    world.runFor(SECOND);
    world.network().isolate(original.machine());
    SimNode clone = startACopyOf(original);
    cluster.awaitWhole();
    world.runFor(8 * SECOND);
    world.network().heal();
    world
        .network()
        .partition(
            List.of(others.getFirst(), original.machine()),
            List.of(others.getLast(), clone.machine()));

    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      String key = "m" + i;
      producers.forEach(producer -> sends.add(producer.send(key, "")));
      world.runFor(80 * MILLISECOND);
    }
    world.runFor(10 * SECOND);

    assertThat(sends.stream().filter(it -> !it.isSaved() || it.waitNanos() >= 5 * SECOND).count())
        .isZero();
  }

  /** The new controller may hear the copy first, though its answers go to the live node. */
  @ParameterizedTest(name = "{0} ms later")
  @ValueSource(ints = {0, 50, 100, 150, 200})
  void aCopyBesideTheLiveNodeIsStillIgnoredAfterAFailover(int millis) {
    SimNode controller = cluster.leaderOf(Ids.CONTROLLER_LOG);
    SimNode original = cluster.addNode();
    cluster.awaitWhole();
    world.runFor(5 * SECOND + millis * MILLISECOND);
    startACopyOf(original);
    cluster.reinstate(original);
    world.runFor(5 * SECOND);

    controller.machine().kill();
    world.runFor(5 * SECOND);
    controller.start();

    cluster.awaitWhole();
  }

  /** A follower on its leader's machine would not be counted, and the other follower is down. */
  @Test
  void aCopyOnTheLeadersMachineIsNotTakenForTheLiveNode() {
    cluster.admin().createTopic(TOPIC, 6, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    SimNode original = cluster.nodes().getLast();
    world.runFor(5 * SECOND);
    Machine machine = world.machine("copy");
    machine.disk().restore(original.machine().disk().backUp());
    String taken = cluster.nodes().getFirst().machine().toString();
    var self = new NodeInfo(original.id(), machine.address(), original.zone(), taken);
    List<Address> seeds = cluster.nodes().stream().map(it -> it.machine().address()).toList();
    var settings = new BrokerSettings(self, seeds, 0, LogSettings.DEFAULT, Tuning.DEFAULT);
    Host host = machine.boot();
    Broker copy = new Broker(host, machine.disk(), settings);
    machine.listen(copy);
    host.loop().execute(copy::start);
    world.runFor(5 * SECOND);

    cluster.nodes().get(1).machine().kill();

    assertThatEveryKeyIsSaved(producer);
  }

  /** The copy's inquiries never end, since the answers go to the live node. */
  @Test
  void aCopyBesideTheLiveNodeHoldsUpNoRepair() {
    SimNode original = cluster.nodes().getLast();
    world.runFor(5 * SECOND);
    startACopyOf(original);
    cluster.reinstate(original);
    world.runFor(10 * SECOND);

    cluster.nodes().get(1).destroy();
    cluster.addNode();

    cluster.awaitWhole();
  }

  private SimNode startACopyOf(SimNode original) {
    SimNode clone = cluster.replace(original);
    clone.machine().kill();
    clone.machine().disk().restore(original.machine().disk().backUp());
    clone.start();
    return clone;
  }

  private void assertThatEveryKeyIsSaved(SimProducer producer) {
    List<Sent> sends = IntStream.range(0, 60).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(5 * SECOND);
    assertThat(sends).allMatch(Sent::isSaved);
  }
}
