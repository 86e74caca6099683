package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.api.Braid;
import dev.braid.api.BraidException;
import dev.braid.api.Message;
import dev.braid.api.NamedProducer;
import dev.braid.api.NamedProducer.Receipt;
import dev.braid.api.SendException;
import dev.braid.api.TopicSettings;
import dev.braid.protocol.Limits;
import dev.braid.server.security.Authority;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The public API of named producers, with TLS. */
class NamedProducerIT {
  private static final String TOPIC = "payments";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void namesBelongToPrincipalsAndMisuseStopsTheProducer() {
    Authority authority = cluster.startSecure(1, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT);
    authority.addRule("allow checkout produce " + TOPIC);

    Receipt first = sendOnce(cluster.braid, 7, "paid");
    assertThat(first.duplicate()).isFalse();
    assertThat(first.id().counter()).isEqualTo(7);
    assertThat(sendOnce(cluster.braid, 7, "paid")).isEqualTo(new Receipt(first.id(), true));
    try (Braid checkout = cluster.connect(authority.token("checkout"))) {
      Wait.until(() -> assertConnects(checkout));
      Receipt other = sendOnce(checkout, 7, "refunded");
      assertThat(other.duplicate()).isFalse();
      assertThat(other.id()).isNotEqualTo(first.id());
    }

    assertConflictIsThrownByFlush();
    assertStopsAfterRefusing(8, message("a number that does not rise"));
    assertStopsAfterRefusing(9, Message.of("m", "o", new byte[Limits.MESSAGE_BYTES]));
    assertThatThrownBy(() -> cluster.braid.namedProducer("missing", "outbox"))
        .isInstanceOf(BraidException.class)
        .hasMessageContaining("no topic missing");
  }

  private void assertConflictIsThrownByFlush() {
    try (NamedProducer producer = cluster.braid.namedProducer(TOPIC, "outbox")) {
      var _ = producer.send(7, message("changed"));
      assertThatThrownBy(producer::flush)
          .isInstanceOfSatisfying(
              SendException.class,
              it -> assertThat(it.outcome()).isEqualTo(SendException.Outcome.CONFLICT))
          .hasMessageContaining("number 7 is already stored, with different content");
    }
  }

  private void assertStopsAfterRefusing(long number, Message message) {
    try (NamedProducer producer = cluster.braid.namedProducer(TOPIC, "outbox")) {
      var earlier = producer.send(8, message("paid"));
      assertThatThrownBy(() -> producer.send(number, message))
          .isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> producer.send(10, message("paid")))
          .isInstanceOf(SendException.class);
      assertThat(earlier.join().id().counter()).isEqualTo(8);
      assertThatThrownBy(producer::flush).isInstanceOf(SendException.class);
    }
  }

  private static void assertConnects(Braid braid) {
    try {
      braid.namedProducer(TOPIC, "outbox").close();
    } catch (BraidException e) {
      throw new AssertionError("the node has yet to read its new rules", e);
    }
  }

  private static Receipt sendOnce(Braid braid, long number, String value) {
    try (NamedProducer producer = braid.namedProducer(TOPIC, "outbox")) {
      return producer.send(number, message(value)).join();
    }
  }

  private static Message message(String value) {
    return Message.of("merchant", "order", value.getBytes(UTF_8));
  }
}
