package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * An outage that fails most calls dead-letters nothing, even if sub-keys have many messages.
 *
 * <p>Once each account's first payment has failed, the rest wait behind it, and no new message
 * fails. To the worker, that looks just like so many poison messages.
 */
@Tag("slow")
class OutageOfAccountsIT {
  private static final int ACCOUNTS = 100;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final AtomicInteger failed = new AtomicInteger();
  private final AtomicInteger succeeded = new AtomicInteger();

  @Test
  void anOutageThatSparesOneMessageInTwentyParksNoAccount() {
    sendInAnOutage(ACCOUNTS);
  }

  /** The control. */
  @Test
  void norAnyOrderOfOneMessage() {
    sendInAnOutage(Integer.MAX_VALUE);
  }

  private void sendInAnOutage(int subKeys) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters("pay", "ledger", "pay.dead", 3);
    cluster.braid.worker("pay", "ledger", this::book).ready().join();
    Producer producer = cluster.braid.producer("pay");
    for (int i = 0; i < 4_000; i++) {
      int account = i % subKeys;
      String subKey = i % 20 == 19 ? "notice-" + i : "account-" + account;
      var _ = producer.send(Message.of("shop-" + account, subKey, new byte[8]));
      Wait.millis(6);
    }
    producer.flush();

    Snapshot now = cluster.snapshot();
    assertThat(GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger")).parked().size())
        .as("parked, after %d calls failed and %d succeeded", failed.get(), succeeded.get())
        .isZero();
  }

  private void book(Delivery delivery) {
    if (delivery.message().subKey().startsWith("account")) {
      failed.incrementAndGet();
      throw new IllegalStateException("the database is down");
    }
    succeeded.incrementAndGet();
  }
}
