package dev.braid.client;

import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.sim.cluster.SimCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two producers have one ID: they are clones, or one has found a secret with the other's. */
class SharedProducerIdTest {
  private static final String TOPIC = "payments";

  private final SimCluster cluster = start();
  private final Producer first = connect("first");
  private final Producer second = connect("second");

  @Test
  void theirMessagesAreAcknowledgedAndDeliveredUnderDifferentIds() {
    List<MessageId> saved = List.of(send(first, "a").join(), send(second, "b").join());

    assertThat(saved).map(MessageId::counter).containsOnly(0L);
    assertThat(saved).doesNotHaveDuplicates();
    assertThat(stored()).containsExactlyInAnyOrderElementsOf(saved);
  }

  @Test
  void anEqualMessageUnderTheSameNumberIsAnotherPayment() {
    MessageId saved = send(first, "a").join();

    assertThat(send(second, "a")).isCompletedExceptionally();
    assertThat(stored()).containsExactly(saved);
  }

  @ParameterizedTest(name = "{0} connections")
  @ValueSource(ints = {2, 32})
  void anotherSecretWithTheSameIdStopsNobody(int connections) {
    var options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    Producer victim = connect("victim", "one secret", options);
    Producer forger = connect("forger", "another", options);
    List<MessageId> saved = new ArrayList<>();
    for (int turn = 0; turn < 40; turn++) {
      for (Producer producer : List.of(victim, forger)) {
        saved.add(send(producer, "shop" + turn % 20).join());
      }
    }
    assertThat(stored()).containsExactlyInAnyOrderElementsOf(saved);
  }

  private CompletableFuture<MessageId> send(Producer producer, String merchant) {
    var sent = producer.send(Message.of(merchant, "order", "paid 5.00".getBytes(UTF_8)));
    cluster.await("it is answered", sent::isDone);
    return sent;
  }

  private List<MessageId> stored() {
    return cluster.admin().openLanes(TOPIC).stream()
        .flatMap(lane -> cluster.admin().read(lane.id()).stream())
        .map(Delivery::id)
        .toList();
  }

  private static SimCluster start() {
    SimCluster cluster = SimCluster.start(3);
    cluster.admin().createTopic(TOPIC, 16, TopicSettings.DEFAULT.withSplitting(false));
    return cluster;
  }

  private Producer connect(String name) {
    return connect(name, "", ProducerOptions.DEFAULT);
  }

  /** Without rules no node checks that the secret yields the ID, which spares the search. */
  private Producer connect(String name, String secret, ProducerOptions options) {
    Host host = cluster.client(name).boot();
    Contact contact =
        new Contact(List.of(cluster.nodes().getFirst().machine().address()), "", secret);
    MapFetcher maps = new MapFetcher(host, contact);
    Producer producer =
        new BufferedProducer(host, maps, contact, TOPIC, 7, options, new HashSet<>());
    cluster.world().runFor(SECOND);
    return producer;
  }
}
