package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each log drops a deleted topic in its own time. A log that is late must not deliver a child over
 * its dropped parent, and a node that is late must not give a new producer the old topic's map.
 */
class DeletedTopicTest {
  private static final TopicSettings UNSPLIT = TopicSettings.DEFAULT.withSplitting(false);

  /** The group is held up at the parent's message 100. With no delete, it is the control. */
  @ParameterizedTest(name = "deleted: {0}")
  @ValueSource(booleans = {false, true})
  void aChildIsNotDeliveredOverItsDeletedParent(boolean deleted) {
    SimCluster cluster = SimCluster.start(3);
    World world = cluster.world();
    cluster.admin().createTopic("orders", 1, UNSPLIT);
    LaneInfo parent = cluster.admin().move(cluster.admin().openLanes("orders").getFirst().id(), 2);
    SimGroup group = cluster.group("orders", "ledger");
    for (int i = 0; i < 2; i++) {
      cluster.worker(group).accepting(it -> it.lane() != parent.id() || it.offset() < 100);
    }
    SimProducer producer = cluster.producer("orders");
    world.runFor(SECOND);
    save(cluster, producer, 300);
    LaneInfo child = cluster.admin().move(parent.id(), 3);
    save(cluster, producer, 300);
    world.runFor(2 * SECOND);

    // About what one lost packet costs.
    Machine controller = cluster.leaderOf(Ids.CONTROLLER_LOG).machine();
    world.network().cut(controller, cluster.leaderOf(3).machine());
    world.after(250 * MILLISECOND, world.network()::heal);
    if (deleted) {
      cluster.admin().call(new Operation.DeleteTopic("orders"), Result.Done.class);
    }
    world.runFor(5 * SECOND);

    long early =
        group.handled().stream()
            .filter(sent -> sent.stored().orElseThrow().lane() == child.id())
            .count();
    assertThat(early).as("the child's messages, handled without 200 of the parent's").isZero();
  }

  @ParameterizedTest(name = "partitioned: {0}")
  @ValueSource(booleans = {false, true})
  void aNewProducerOfARecreatedTopicLosesNothing(boolean partitioned) {
    SimCluster cluster = SimCluster.start(5);
    World world = cluster.world();
    cluster.admin().createTopic("orders", 5, UNSPLIT);
    world.runFor(5 * SECOND);
    List<Machine> nodes = cluster.nodes().stream().map(SimNode::machine).toList();
    Machine application = cluster.client("application");
    if (partitioned) {
      world.network().partition(nodes.subList(0, 3), nodes.subList(3, 5));
      world.network().partition(nodes.subList(0, 3), List.of(application));
    }
    world.runFor(5 * SECOND);
    // Its answer would wait for the log that is cut off, but the name is free at once.
    cluster.admin().start(new Operation.DeleteTopic("orders"), _ -> {});
    cluster.await(
        "it is deleted", () -> cluster.nodes().getFirst().broker().view().topics().isEmpty());
    cluster.admin().createTopic("orders", 5, UNSPLIT);
    world.runFor(5 * SECOND);

    SimProducer producer = cluster.startProducer(application, "orders", ProducerOptions.DEFAULT);
    world.runFor(10 * SECOND);
    List<Sent> sends = IntStream.range(0, 100).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(5 * SECOND);
    world.network().heal();
    world.runFor(20 * SECOND);

    long stored =
        cluster.admin().openLanes("orders").stream()
            .mapToLong(lane -> cluster.admin().read(lane.id()).size())
            .sum();
    assertThat(stored)
        .as("messages stored, against those acknowledged")
        .isGreaterThanOrEqualTo(sends.stream().filter(Sent::isSaved).count());
  }

  /** The log is on nodes that the controller cannot reach. With none cut off, it still lags. */
  @ParameterizedTest(name = "partitioned: {0}")
  @ValueSource(booleans = {false, true})
  void noSendIsAcknowledgedAfterADeleteHasBeenAnswered(boolean partitioned) {
    SimCluster cluster = SimCluster.start(5);
    World world = cluster.world();
    cluster.admin().createTopic("orders", 20, UNSPLIT);
    SimProducer producer = cluster.producer("orders");
    save(cluster, producer, 100);
    List<Machine> nodes = cluster.nodes().stream().map(SimNode::machine).toList();
    if (partitioned) {
      world.network().partition(nodes.subList(0, 3), nodes.subList(3, 5));
      world.runFor(5 * SECOND);
      world.after(10 * SECOND, world.network()::heal);
    }
    cluster.admin().call(new Operation.DeleteTopic("orders"), Result.Done.class);

    List<Sent> sends = IntStream.range(0, 100).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(20 * SECOND);
    assertThat(sends).noneMatch(Sent::isSaved);
  }

  /** The first delete has taken the name away, and its caller has given up waiting. */
  @Test
  void noSendIsAcknowledgedAfterASecondDeleteHasFoundNoTopic() {
    SimCluster cluster = SimCluster.start(5);
    World world = cluster.world();
    cluster.admin().createTopic("orders", 20, UNSPLIT);
    SimProducer producer = cluster.producer("orders");
    save(cluster, producer, 100);
    List<Machine> nodes = cluster.nodes().stream().map(SimNode::machine).toList();
    world.network().partition(nodes.subList(0, 3), nodes.subList(3, 5));
    world.runFor(5 * SECOND);
    cluster.admin().start(new Operation.DeleteTopic("orders"), _ -> {});
    world.runFor(3 * SECOND);
    world.after(10 * SECOND, world.network()::heal);

    Result again = cluster.admin().call(new Operation.DeleteTopic("orders"));

    List<Sent> sends = IntStream.range(0, 100).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(20 * SECOND);
    assertThat(Result.problemOf(again).code()).isEqualTo(Problem.Code.UNKNOWN_TOPIC);
    assertThat(sends).noneMatch(Sent::isSaved);
  }

  private static void save(SimCluster cluster, SimProducer producer, int count) {
    IntStream.range(0, count).forEach(i -> producer.send("m" + i % 40, ""));
    cluster.await("they are saved", () -> producer.pending() == 0);
  }
}
