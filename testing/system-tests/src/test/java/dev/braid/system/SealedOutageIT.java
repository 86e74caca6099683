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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The attempts of an outage do not count towards a group's limit, in a sealed lane either. */
@Tag("slow")
class SealedOutageIT {
  private static final int ORDERS = 3_000;
  private static final int LANES = 8;
  private static final int LIMIT = 8;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Set<String> booked = ConcurrentHashMap.newKeySet();
  private final Set<String> locked = ConcurrentHashMap.newKeySet();
  private volatile boolean down = true;

  @Test
  void oneFailureAfterAnOutageDeadLettersNothingInASealedLane() {
    failOnceAfterAnOutage(true);
  }

  /** The control. */
  @Test
  void norInAnOpenOne() {
    failOnceAfterAnOutage(false);
  }

  private void failOnceAfterAnOutage(boolean sealed) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", LANES, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters("pay", "ledger", "pay.dead", LIMIT);
    Producer producer = cluster.braid.producer("pay");
    for (int i = 0; i < ORDERS; i++) {
      var _ = producer.send(Message.of("shop-" + i, "order-" + i, new byte[8]));
    }
    producer.flush();
    if (sealed) {
      int topic = cluster.snapshot().topic("pay").id();
      cluster.admin.cluster().openLanes(topic).forEach(it -> cluster.admin.splitLane(it.id(), 2));
    }
    for (int i = 0; i < 2; i++) {
      cluster.braid.worker("pay", "ledger", this::book).ready().join();
    }
    Wait.until(() -> assertThat(locked).hasSizeGreaterThanOrEqualTo(LANES));
    down = false;

    Wait.until(() -> assertThat(booked.size() + ledger().parked().size()).isEqualTo(ORDERS));
    assertThat(ledger().parked()).as("dead letters, of %d booked", booked.size()).isEmpty();
  }

  /** An order that the outage has long held up finds its row locked, once. */
  private void book(Delivery delivery) {
    String order = delivery.message().subKey();
    if (down) {
      if (delivery.attempt() > LIMIT + 1) {
        locked.add(order);
      }
      throw new IllegalStateException("the database is down");
    } else if (locked.remove(order)) {
      throw new IllegalStateException("the row is still locked");
    }
    booked.add(order);
  }

  private GroupLag ledger() {
    Snapshot now = cluster.snapshot();
    return GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger"));
  }
}
