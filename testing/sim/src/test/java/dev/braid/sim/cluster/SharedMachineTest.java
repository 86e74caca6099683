package dev.braid.sim.cluster;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes 3 and 4 share a machine. A replica is moving from 3 to 4 when another machine fails. If the
 * controller kept the outgoing replica in place of the lost one, two of the log's three voters
 * would be on one machine, and would acknowledge messages between them.
 */
class SharedMachineTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private final SimNode failing = cluster.nodes().get(0);
  private final SimNode other = cluster.nodes().get(1);
  private final SimNode third = cluster.nodes().get(2);

  @ParameterizedTest(name = "a replica is moving: {0}")
  @ValueSource(booleans = {false, true})
  void aLogsVotersAreOnDistinctMachines(boolean moving) {
    loseAMachine(moving);

    requireDistinctMachines();
  }

  private void requireDistinctMachines() {
    ClusterView view = cluster.admin().view();
    for (LogInfo log : view.logs()) {
      assertThat(log.voters().stream().map(voter -> machineOf(view, voter.node())))
          .as("the machines of %s", log)
          .doesNotHaveDuplicates();
    }
  }

  /** The history takes nodes 3 and 4 for one disk, and fails if only that has a saved message. */
  @ParameterizedTest(name = "a replica is moving: {0}")
  @ValueSource(booleans = {false, true})
  void anAcknowledgedMessageIsOnTwoMachines(boolean moving) {
    SimProducer producer = loseAMachine(moving);

    other.machine().disk().stall(500 * MILLISECOND);
    List<Sent> sends = IntStream.range(0, 60).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(10 * SECOND);

    assertThat(sends).allMatch(Sent::isSaved);
  }

  /** Each log has its leader on another of the three nodes. */
  @ParameterizedTest(name = "with its old disk: {0}")
  @ValueSource(booleans = {false, true})
  void aNodeThatReturnsOnAPeersMachineIsNoSecondCopy(boolean withDisk) {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    failing.machine().kill();
    SimNode moved = nodeBeside(third, failing.id());
    if (withDisk) {
      moved.machine().disk().restore(failing.machine().disk().backUp());
    }
    moved.start();
    world.runFor(20 * SECOND);

    other.machine().disk().stall(500 * MILLISECOND);
    List<Sent> sends = IntStream.range(0, 60).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(300 * MILLISECOND);
    assertThat(sends).as("while only one machine syncs").noneMatch(Sent::isSaved);
    world.runFor(10 * SECOND);
    assertThat(sends).allMatch(Sent::isSaved);

    cluster.addNode();
    world.runFor(60 * SECOND);
    requireDistinctMachines();
  }

  /** The two that are left may not save a message between them, but must add a third. */
  @ParameterizedTest(name = "machines join before the loss: {0}")
  @ValueSource(booleans = {false, true})
  void aLogThatIsLeftOnOneMachineIsRepaired(boolean early) {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    failing.machine().kill();
    SimNode moved = nodeBeside(third, failing.id());
    moved.machine().disk().restore(failing.machine().disk().backUp());
    moved.start();
    world.runFor(20 * SECOND);
    if (early) {
      IntStream.range(0, 2).forEach(_ -> cluster.addNode());
    }

    other.machine().losePower();
    List<Sent> sends = IntStream.range(0, 60).mapToObj(i -> producer.send("m" + i, "")).toList();
    if (!early) {
      world.runFor(10 * SECOND);
      assertThat(sends).as("on one machine").noneMatch(Sent::isSaved);
      IntStream.range(0, 2).forEach(_ -> cluster.addNode());
    }
    world.runFor(90 * SECOND);

    assertThat(sends).allMatch(Sent::isSaved);
    requireDistinctMachines();
  }

  /** Their leader does not serve, but the controller must know that there is one. */
  @Test
  void itIsRepairedThoughItsFirstNewHomeIsFull() {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    failing.machine().kill();
    SimNode moved = nodeBeside(third, failing.id());
    moved.machine().disk().restore(failing.machine().disk().backUp());
    moved.start();
    world.runFor(20 * SECOND);
    other.machine().losePower();
    world.runFor(10 * SECOND);

    SimNode first = cluster.addNode();
    cluster.await(
        "it is chosen",
        () -> first.broker().report().replicas().stream().anyMatch(it -> it.log() > 0));
    first.machine().disk().leaveFree(Tuning.DEFAULT.diskReserveBytes() / 2);
    world.runFor(10 * SECOND);
    IntStream.range(0, 2).forEach(_ -> cluster.addNode());
    world.runFor(120 * SECOND);

    List<Sent> sends = IntStream.range(0, 60).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(5 * SECOND);
    assertThat(sends).allMatch(Sent::isSaved);
  }

  private SimProducer loseAMachine(boolean moving) {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    SimNode fourth = nodeBeside(third, 4);
    if (moving) {
      // The controller evens out replicas by itself, and the fault strikes during the first move.
      cluster
          .aim()
          .atLogLine(
              "repair step ADD_LEARNER",
              _ -> {
                failing.machine().losePower();
                fourth.machine().disk().stall(40 * SECOND); // As long as a copy of 4 GB takes.
              });
      fourth.start();
    } else {
      failing.machine().losePower();
      world.runFor(40 * SECOND);
      fourth.start();
    }
    world.runFor(300 * SECOND);
    assertThat(failing.isRunning()).isFalse();
    return producer;
  }

  private SimNode nodeBeside(SimNode neighbour, int id) {
    Machine process = world.machine(id == 4 ? "n4" : "moved");
    process.disk().onDurable(bytes -> cluster.history().onSynced(neighbour.id(), bytes));
    return new SimNode(
        process,
        new BrokerSettings(
            new NodeInfo(id, process.address(), neighbour.zone(), neighbour.machine().toString()),
            cluster.nodes().stream().map(node -> node.machine().address()).toList(),
            0,
            LogSettings.DEFAULT,
            Tuning.DEFAULT));
  }

  private static String machineOf(ClusterView view, int node) {
    return view.nodes().stream()
        .filter(it -> it.id() == node)
        .findFirst()
        .orElseThrow()
        .info()
        .machine();
  }
}
