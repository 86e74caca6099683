package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.client.NamedProducer;
import dev.braid.client.NamedProducer.Receipt;
import dev.braid.client.NumberConflictException;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.client.UnprovedException;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.security.Authority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The public API of named producers. */
class NamedProducerIT {
  private static final String TOPIC = "payments";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void namesBelongToPrincipalsAndMisuseStopsTheProducer() {
    Authority authority = cluster.startSecure(1, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT);
    authority.addRule("allow checkout produce " + TOPIC);

    Receipt first = sendOnce(cluster.braid, 7, "paid");
    assertThat(first.isDuplicate()).isFalse();
    assertThat(first.id().counter()).isEqualTo(7);
    assertThat(sendOnce(cluster.braid, 7, "paid"))
        .isEqualTo(new Receipt(first.id(), NamedProducer.Status.DUPLICATE));
    try (Braid checkout = cluster.connect(authority.token("checkout"))) {
      Wait.until(() -> assertConnects(checkout));
      Receipt other = sendOnce(checkout, 7, "refunded");
      assertThat(other.isDuplicate()).isFalse();
      assertThat(other.id()).isNotEqualTo(first.id());
    }
    authority.addRule("allow renamed produce " + TOPIC);
    try (Braid renamed = cluster.connect(authority.token("renamed"))) {
      Wait.until(() -> assertConnects(renamed));
      assertThatThrownBy(() -> sendOnce(renamed, 7, "paid")).hasMessageContaining("alias");
      authority.addRule("alias renamed admin " + TOPIC);
      Wait.until(
          () -> assertThatCode(() -> sendOnce(renamed, 7, "paid")).doesNotThrowAnyException());
      assertThat(sendOnce(renamed, 7, "paid"))
          .isEqualTo(new Receipt(first.id(), NamedProducer.Status.DUPLICATE));
    }

    assertConflictIsThrownByFlush();
    assertStopsAfterRefusing(8, message("a number that does not rise"));
    assertStopsAfterRefusing(9, Message.of("m", "o", new byte[Limits.MESSAGE_BYTES]));
    assertThatThrownBy(() -> cluster.braid.namedProducer("missing", "outbox"))
        .isInstanceOf(BraidException.class)
        .hasMessageContaining("no topic missing");
  }

  @Test
  void aReplayGoesOnPastAnUnprovedRowButNoFlushSucceeds() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(1)));
    sendOnce(cluster.braid, 1, "paid");
    sendOnce(cluster.braid, 3, "paid");
    cluster.admin.splitLane(cluster.admin.cluster().lanes().getFirst().id(), 2);
    awaitExpiry(cluster);

    var options = ProducerOptions.DEFAULT.withReplaying(true);
    try (NamedProducer producer = cluster.braid.namedProducer(TOPIC, "outbox", options)) {
      var skipped = producer.send(2, message("paid"));
      var next = producer.send(4, message("paid"));
      assertThatThrownBy(producer::flush).isInstanceOf(UnprovedException.class);
      assertThatThrownBy(skipped::join).hasCauseInstanceOf(UnprovedException.class);
      assertThat(next.join().isDuplicate()).isFalse();
      assertThat(producer.send(5, message("paid")).join().isDuplicate()).isFalse();
      assertThatThrownBy(producer::flush).isInstanceOf(UnprovedException.class);
      assertThatThrownBy(() -> producer.send(5, message("paid"))).hasMessageContaining("not rise");
      assertThatThrownBy(producer::flush).isExactlyInstanceOf(SendException.class);
    }
  }

  static void awaitExpiry(TestCluster cluster) {
    Wait.until(
        () ->
            assertThat(cluster.admin.cluster().lanes())
                .allMatch(
                    it -> cluster.admin.readLane(it.id(), it.range(), 0).deliveries().isEmpty()));
  }

  /** One that was overtaken would be taken for a duplicate. */
  @Test
  void sendsThatWaitForRoomKeepTheirPlaces() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic(TOPIC, 4, TopicSettings.DEFAULT);
    ProducerOptions small = ProducerOptions.DEFAULT.withBufferBytes(1_000);
    List<CompletableFuture<Receipt>> sends = new ArrayList<>();
    AtomicLong numbers = new AtomicLong();
    try (NamedProducer producer = cluster.braid.namedProducer(TOPIC, "outbox", small);
        ExecutorService threads = Executors.newFixedThreadPool(8)) {
      for (int i = 0; i < 400; i++) {
        threads.execute(
            () -> {
              synchronized (producer) {
                sends.add(producer.send(numbers.incrementAndGet(), message("paid")));
              }
            });
      }
    }

    assertThat(sends).hasSize(400).noneMatch(it -> it.join().isDuplicate());
  }

  private void assertConflictIsThrownByFlush() {
    try (NamedProducer producer = cluster.braid.namedProducer(TOPIC, "outbox")) {
      var _ = producer.send(7, message("changed"));
      assertThatThrownBy(producer::flush)
          .isInstanceOf(NumberConflictException.class)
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
