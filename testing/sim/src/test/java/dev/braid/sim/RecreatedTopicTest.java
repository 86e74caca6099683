package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A producer that starts as soon as a topic has been deleted and created again must get the new
 * topic's map, although the nodes' copies of the directory lag behind the controller.
 */
class RecreatedTopicTest {
  private static final String TOPIC = "payments";

  @Test
  void aNewProducerDoesNotWaitForTheControllersElection() {
    SimCluster cluster = SimCluster.start(3);
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT);
    cluster.world().runFor(2 * SECOND);
    SimNode leader = cluster.leaderOf(Ids.CONTROLLER_LOG);
    cluster
        .nodes()
        .forEach(node -> cluster.world().network().cut(node.machine(), leader.machine()));
    cluster
        .nodes()
        .forEach(node -> cluster.world().network().cut(leader.machine(), node.machine()));
    List<SimProducer> producers =
        Stream.generate(() -> cluster.startProducer(TOPIC, ProducerOptions.DEFAULT))
            .limit(20)
            .toList();
    cluster.world().runFor(50 * MILLISECOND);

    assertThat(cluster.nodes()).noneMatch(node -> node != leader && node.leads(Ids.CONTROLLER_LOG));
    assertThat(producers).as("those whose seed was not the leader").anyMatch(SimProducer::isReady);
    cluster.world().runFor(2 * SECOND);
    assertThat(producers).allMatch(SimProducer::isReady);
  }

  /** The pause is the control. */
  @ParameterizedTest(name = "the producer starts {0} ms later")
  @ValueSource(ints = {0, 200})
  void aNewProducerWritesToTheNewTopic(int pauseMillis) {
    SimCluster cluster = SimCluster.start(3);
    SimAdmin admin = cluster.admin();
    admin.createTopic(TOPIC, 3, TopicSettings.DEFAULT);
    cluster.world().runFor(2 * SECOND);

    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    admin.createTopic(TOPIC, 3, TopicSettings.DEFAULT);
    cluster.world().runFor(pauseMillis * MILLISECOND);
    SimProducer producer = cluster.startProducer(TOPIC, ProducerOptions.DEFAULT);
    Sent first = producer.send("merchant", "order");
    cluster.world().runFor(10 * SECOND);
    Sent later = producer.send("merchant", "order");
    cluster.world().runFor(10 * SECOND);

    List<Delivery> stored =
        admin.openLanes(TOPIC).stream().flatMap(lane -> admin.read(lane.id()).stream()).toList();
    assertThat(stored)
        .as("what the topic holds of %s and %s", first, later)
        .extracting(Delivery::id)
        .containsExactly(first.id(), later.id());
  }
}
