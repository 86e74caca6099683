package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(200)
class SubKeyHeaderIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(1, false);

  private static final Header[] HEADERS = {
    new RecordHeader("order-id", "order-7".getBytes(UTF_8)),
    new RecordHeader(MessageBuilder.SUB_KEY_HEADER, "cart-3".getBytes(UTF_8))
  };

  @Test
  void aTopicNamesItsHeaderForLife() throws Exception {
    String seeds = "--seeds=" + KafkaCluster.joined(cluster.processes.seeds());
    assertThat(braid("topic", "create", "pay", "--sub-key-header", "order id", seeds))
        .contains("no space");
    braid("topic", "create", "pay", "--sub-key-header", "order-id", seeds);
    cluster.admin.alterTopic("pay", TopicSettings.DEFAULT.withSubKeyHeader("other"));
    assertThat(braid("topic", "list", seeds)).contains("SUB-KEY HEADER", "order-id");

    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", "" + cluster.port(1), "enable.idempotence", false, "retries", 0);
    try (var producer = KafkaCluster.producer(settings)) {
      producer.send(new ProducerRecord<>("pay", null, "shop", "paid", List.of(HEADERS))).get();
    }
    Message stored = cluster.stored("pay").getFirst().message();
    assertThat(stored.subKey()).isEqualTo("order-7");
    assertThat(stored.headers()).containsOnlyKeys("order-id", MessageBuilder.SUB_KEY_HEADER);
  }

  /** This client asks for no metadata, so the node's first guess is wrong each time. */
  @Test
  void aBatchThatWasDecodedByAnotherHeaderIsNotStored() throws IOException {
    for (String header : List.of("order-id", "")) {
      cluster.admin.createTopic("again", 1, TopicSettings.DEFAULT.withSubKeyHeader(header));
      assertThatThrownBy(this::produce).isInstanceOf(IOException.class);
      assertThat(produce()).containsExactly(Errors.NONE);
      assertThat(cluster.stored("again"))
          .map(it -> it.message().subKey())
          .containsExactly(header.isEmpty() ? "cart-3" : "order-7");
      cluster.admin.deleteTopic("again");
    }
  }

  private List<Errors> produce() throws IOException {
    var record = new SimpleRecord(0, "shop".getBytes(UTF_8), new byte[1], HEADERS);
    try (RawClient client = new RawClient(cluster.port(1))) {
      return client.produce("again", MemoryRecords.withRecords(Compression.NONE, record));
    }
  }

  private static String braid(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(StockClient.java("dev.braid.cli.BraidMain"));
    command.addAll(List.of(arguments));
    try (Program program = new Program(cluster, command)) {
      return program.awaitOutput();
    }
  }
}
