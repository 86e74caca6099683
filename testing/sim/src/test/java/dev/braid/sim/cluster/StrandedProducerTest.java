package dev.braid.sim.cluster;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.access.Rules;
import dev.braid.client.ProducerOptions;
import dev.braid.client.core.Contact;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer outlives the replacement of every node that it knew, and one node's refusal. */
class StrandedProducerTest {
  private static final String TOPIC = "payments";
  private static final long BRIEF_NANOS = 5 * SECOND;

  private final SimCluster cluster = SimCluster.start(3);

  /** With one old node left, it finds the rest: that is the control. */
  @ParameterizedTest(name = "{0} of 3 nodes are replaced")
  @ValueSource(ints = {2, 3})
  void anIdleProducerOutlivesTheNodesThatItKnew(int replaced) {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    // As with a name in DNS, its seeds lead to the cluster both before and after.
    List<Address> seeds =
        IntStream.rangeClosed(1, 6).mapToObj(id -> new Address("n" + id, 7000)).toList();
    SimProducer idle = producerWith(seeds);
    assertThat(outcomeOfASendBy(idle).answer()).isEqualTo(Sent.Answer.SAVED);

    List<SimNode> old = List.copyOf(cluster.nodes().subList(0, replaced));
    for (SimNode node : old) {
      cluster.addNode();
      cluster.awaitWhole();
      cluster.admin().call(new Operation.DrainNode(node.id(), true), Result.Done.class);
      cluster.await("it is drained", () -> node.broker().report().replicas().isEmpty());
    }
    old.forEach(SimNode::destroy);
    cluster.world().runFor(60 * SECOND);

    assertThat(outcomeOfASendBy(producerWith(seeds)).answer())
        .as("a new producer's send")
        .isEqualTo(Sent.Answer.SAVED);
    Sent sent = outcomeOfASendBy(idle);
    assertThat(sent.answer()).as("%s", sent).isEqualTo(Sent.Answer.SAVED);
  }

  @Test
  void aProducerOutlivesOneNodesRefusal() {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    assertThat(sendToEveryLane(producer)).allMatch(Sent::isSaved);

    // For a few seconds, one node does not know the producer's principal.
    SimNode node = cluster.nodes().getLast();
    node.broker().enforce(Rules.parse(List.of("allow other produce *")), 1_000);
    cluster.world().network().reset(node.machine(), producer.machine());
    sendToEveryLane(producer);
    node.broker().enforce(null, 1_000);
    cluster.world().runFor(60 * SECOND);
    cluster.awaitWhole();

    assertThat(sendToEveryLane(cluster.producer(TOPIC))).allMatch(Sent::isSaved);
    assertThat(sendToEveryLane(producer)).allMatch(Sent::isSaved);
  }

  private List<Sent> sendToEveryLane(SimProducer producer) {
    List<Sent> sends = IntStream.range(0, 12).mapToObj(i -> producer.send("m" + i, "o")).toList();
    cluster.world().runFor(BRIEF_NANOS);
    return sends;
  }

  private SimProducer producerWith(List<Address> seeds) {
    return new SimProducer(
        cluster.client("p" + cluster.clients().size()),
        new Contact(seeds, ""),
        cluster.history(),
        TOPIC,
        ProducerOptions.DEFAULT);
  }

  private Sent outcomeOfASendBy(SimProducer producer) {
    Sent sent = producer.send("merchant", "order");
    cluster.world().runUntil(() -> producer.pending() == 0, 70 * SECOND);
    return sent;
  }
}
