package dev.braid.gateway.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Address;
import dev.braid.server.local.LocalNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's Java client has its default timeouts, and knows all three nodes. One of them freezes. */
@Tag("slow")
class FrozenGatewayIT {
  @RegisterExtension static final KafkaCluster CLUSTER = new KafkaCluster(3, false);

  @ParameterizedTest(name = "its own gateway: {0}")
  @ValueSource(booleans = {false, true})
  @KnownBug(value = "frozen-kafka-gateway", failure = "answered within 5 s", cases = "true")
  void noSendWaitsOverFiveSeconds(boolean itsOwn) throws Exception {
    CLUSTER.awaitHealthy();
    String topic = CLUSTER.newTopic(1);
    List<Address> ports = List.of(CLUSTER.port(1), CLUSTER.port(2), CLUSTER.port(3));
    List<String> servers = ports.stream().map(Address::toString).toList();
    boolean inTime;
    try (var producer = KafkaCluster.producer(Map.of("bootstrap.servers", servers))) {
      producer.send(new ProducerRecord<>(topic, "merchant", "before")).get();
      var leader = producer.partitionsFor(topic).getFirst().leader();
      int gateway = servers.indexOf(leader.host() + ":" + leader.port());
      assertThat(gateway).isNotNegative();
      LocalNode frozen = CLUSTER.processes.nodes().get(itsOwn ? gateway : (gateway + 1) % 3);
      CountDownLatch answered = new CountDownLatch(1);

      frozen.pause();
      var sent =
          producer.send(
              new ProducerRecord<>(topic, "merchant", "during"), (_, _) -> answered.countDown());
      inTime = answered.await(5, SECONDS);
      frozen.resume();
      sent.get();
    }
    assertThat(CLUSTER.storedValues(topic)).containsExactly("before", "during");
    assertThat(inTime).as("answered within 5 s").isTrue();
  }
}
