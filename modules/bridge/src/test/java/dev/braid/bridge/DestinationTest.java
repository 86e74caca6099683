package dev.braid.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Records;
import java.util.List;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DestinationTest {
  private static final KafkaTopic TOPIC = new KafkaTopic("pay", "ID", 1_000, true);

  @ParameterizedTest
  @CsvSource({
    "SUB_KEY, shop, order, shop/order",
    "SUB_KEY, shop, '', shop",
    "SUB_KEY, a/b%, c/d%, a%2Fb%25/c/d%",
    "SUB_KEY, é, 注文, é/注文",
    "SUB_KEY, shopé, '', shopé",
    "KEY, a/b%, order, a/b%",
    "KEY, 店, order, 店",
    "KEY, s, order, s"
  })
  void aBridgeAndACopyChooseThePartitionThatKafkasProducerWould(
      Partitioner by, String key, String subKey, String expected) {
    byte[] stored = Records.encode(new MessageId(1, 1), Message.of(key, subKey, new byte[1]));
    Delivery delivery = new Page.Item(1, 0, 0, stored).decode(1);
    var record = Destination.of(TOPIC, by, List.of()).recordOf(delivery);

    assertThat(new String(record.key(), UTF_8)).isEqualTo(expected);
    assertThat(record.partition())
        .isEqualTo(Utils.toPositive(Utils.murmur2(record.key())) % TOPIC.partitions())
        .isEqualTo(by.partitionOf(stored, 0, stored.length, TOPIC.partitions()));
  }

  @Test
  void laterBridgesKeepTheFirstOnesPartitionerAndCount() {
    List<String> byKey = List.of("bridge.pay.ID.8-by-key");
    List<String> bySubKey = List.of("bridge.pay.ID.8");

    assertThat(Destination.of(TOPIC, Partitioner.KEY, byKey).group()).isIn(byKey);
    assertThat(Destination.of(TOPIC, Partitioner.SUB_KEY, bySubKey).group()).isIn(bySubKey);
    assertThatThrownBy(() -> Destination.of(TOPIC, Partitioner.SUB_KEY, byKey))
        .hasMessageContaining("--by key");
    assertThatThrownBy(() -> Destination.of(TOPIC, Partitioner.KEY, bySubKey))
        .hasMessageContaining("--by sub-key");
    assertThatThrownBy(
            () -> Destination.of(TOPIC, Partitioner.KEY, List.of("bridge.pay.OLD.8-by-key")))
        .hasMessageContaining("may have copied");
  }
}
