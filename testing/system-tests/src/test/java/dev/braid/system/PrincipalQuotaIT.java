package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.api.Braid;
import dev.braid.api.BraidException;
import dev.braid.api.ErrorCode;
import dev.braid.api.GroupSettings;
import dev.braid.api.Message;
import dev.braid.api.Producer;
import dev.braid.api.ProducerOptions;
import dev.braid.api.TopicSettings;
import dev.braid.client.ClusterAdmin;
import dev.braid.protocol.wire.Reply;
import dev.braid.server.security.Authority;
import dev.braid.view.QuotaRow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Quotas, as a client meets them. A rate is only ever asserted to be slow enough. */
class PrincipalQuotaIT {
  private static final byte[] VALUE = new byte[50_000];

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Authority authority;
  private Path credentials;
  private Braid shop;
  private ClusterAdmin admin;

  private void start(int nodes, String... quotas) {
    authority = cluster.startSecure(nodes, Map.of());
    credentials = authority.client("shop");
    List.of(quotas).forEach(quota -> authority.addRule("quota shop " + quota));
    List.of("administer shop*", "produce shop*", "consume shop* group *")
        .forEach(right -> authority.addRule("allow shop " + right));
    Wait.millis(3_000);
    shop = cluster.connect(credentials);
    admin = ClusterAdmin.of(shop);
  }

  @AfterEach
  void disconnect() {
    shop.close();
  }

  @Test
  void anOwnerGetsAShareOfTheMetadataUnlessItsQuotasSayOtherwise() {
    start(1, "topics 2", "groups 1");
    assertOverQuota(() -> admin.createTopic("shop-a", 401, TopicSettings.DEFAULT), "lanes");
    admin.createTopic("shop-a", 399, TopicSettings.DEFAULT);
    admin.createTopic("shop-b", 1, TopicSettings.DEFAULT);
    assertOverQuota(() -> admin.createTopic("shop-c", 1, TopicSettings.DEFAULT), "topics");
    assertOverQuota(() -> admin.splitLane(admin.cluster().lanes().getFirst().id(), 2), "lanes");
    admin.ensureGroup("shop-b", "one", GroupSettings.DEFAULT);
    admin.ensureGroup("shop-b", "one", GroupSettings.DEFAULT);
    assertOverQuota(() -> admin.ensureGroup("shop-b", "two", GroupSettings.DEFAULT), "groups");
    assertThat(QuotaRow.all(cluster.snapshot()))
        .contains(new QuotaRow("shop", "topics", 2, 2L), new QuotaRow("shop", "lanes", 400, 400L));

    cluster.admin.createTopic("everything-else", 6_000, TopicSettings.DEFAULT);
    admin.deleteTopic("shop-a");
    admin.createTopic("shop-c", 1, TopicSettings.DEFAULT);
  }

  private static void assertOverQuota(ThrowingCallable command, String resource) {
    assertThatThrownBy(command)
        .hasMessageContaining("quota shop " + resource)
        .isInstanceOfSatisfying(
            BraidException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.QUOTA_EXCEEDED));
  }

  /** 2 MB at 500 KiB a second, of which the first second is a burst. */
  @Test
  void ratesHoldForDirectAndRelayedSendsAndForPages() {
    start(3, "produce-rate 500KiB", "consume-rate 500KiB");
    admin.createTopic("shop", 1, TopicSettings.DEFAULT.withSplitting(false));
    for (int connections : new int[] {3, 1}) {
      ProducerOptions options = ProducerOptions.DEFAULT.withDirectConnections(connections);
      long began = System.nanoTime();
      try (Producer producer = shop.producer("shop", options)) {
        send(producer, 40).forEach(CompletableFuture::join);
      }
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(2));
    }
    AtomicInteger delivered = new AtomicInteger();
    long began = System.nanoTime();
    shop.worker("shop", "ledger", _ -> delivered.incrementAndGet());
    Wait.until(() -> assertThat(delivered).hasValueGreaterThanOrEqualTo(80));
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void storedBytesAndConnectionsStopOnlyTheirOwnPrincipal() throws IOException {
    start(1, "stored-bytes 1MiB", "connections 10");
    admin.createTopic("shop-a", 1, TopicSettings.DEFAULT);
    admin.createTopic("shop-b", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("other", 1, TopicSettings.DEFAULT);
    ProducerOptions impatient = ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(5));
    try (Producer a = shop.producer("shop-a");
        Producer b = shop.producer("shop-b", impatient);
        Producer other = cluster.braid.producer("other")) {
      send(a, 21).forEach(CompletableFuture::join);
      Wait.until(
          () ->
              assertThat(QuotaRow.all(cluster.snapshot()))
                  .anyMatch(row -> row.resource().equals("stored-bytes") && row.used() >= 1 << 20));
      assertThatThrownBy(() -> send(b, 1).getFirst().join())
          .hasMessageContaining("stored-bytes quota");
      send(other, 40).forEach(CompletableFuture::join);
    }

    List<Wire> wires = new ArrayList<>();
    Reply answer;
    do {
      wires.add(Tricks.dial(cluster.processes.node(1).address(), Tricks.context(credentials)));
      wires.getLast().send(Tricks.hello(0, ""));
      answer = wires.getLast().next();
    } while (answer instanceof Reply.Welcome && wires.size() <= 10);
    assertThat(answer.toString()).contains("shop has too many connections: its quota here is 10");
    cluster.admin.cluster();
    for (Wire wire : wires) {
      wire.close();
    }
  }

  private static List<CompletableFuture<?>> send(Producer producer, int count) {
    return IntStream.range(0, count)
        .<CompletableFuture<?>>mapToObj(i -> producer.send(Message.of("key", "order-" + i, VALUE)))
        .toList();
  }
}
