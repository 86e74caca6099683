package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Only a failing message's own sub-key may wait for it.
 *
 * <p>A position has 24 bits of the sub-key's hash, so among a few thousand of one merchant's orders
 * two have the same one. A worker queued messages by position, and not by sub-key.
 */
class SharedPositionIT {
  private static final String SHOP = "brightmarrow";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void anOrderWithThePositionOfAFailingOneIsBooked() {
    List<String> twins = twins();
    bookBeside(twins.getFirst(), twins.getLast());
  }

  /** The control. */
  @Test
  void anyOtherOrderIsBooked() {
    bookBeside(twins().getFirst(), "order-other");
  }

  private void bookBeside(String failing, String sound) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    Set<String> booked = ConcurrentHashMap.newKeySet();
    for (int i = 0; i < 2; i++) {
      cluster.braid.worker(
          "pay",
          "ledger",
          delivery -> {
            assertThat(Long.parseLong(new String(delivery.message().value(), UTF_8))).isPositive();
            booked.add(delivery.message().subKey());
          });
    }
    Producer producer = cluster.braid.producer("pay");
    producer.send(Message.of(SHOP, failing, "12,50".getBytes(UTF_8))).join();
    producer.send(Message.of(SHOP, sound, "1250".getBytes(UTF_8))).join();
    producer.send(Message.of(SHOP, "order-last", "1250".getBytes(UTF_8))).join();

    Wait.until(() -> assertThat(booked).as("beside %s", failing).containsOnly(sound, "order-last"));
  }

  /** The first two orders that have one position. */
  private static List<String> twins() {
    Map<Long, String> byPosition = new HashMap<>();
    for (int i = 0; ; i++) {
      String order = "order-" + i;
      String twin = byPosition.put(Position.of(SHOP, order), order);
      if (twin != null) {
        return List.of(twin, order);
      }
    }
  }
}
