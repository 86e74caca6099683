package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Handler;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One bad worker dead-letters nothing, though it takes sound messages for poison. */
@Tag("slow")
class RejectingWorkerIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Producer producer;
  private int sent;
  private volatile boolean soundOneIsCutOff;

  /** As one with the wrong key or schema does. */
  @Test
  void aLoneWorkerThatRejectsEverythingParksNothing() {
    start();
    hire(this::rejectAll);
    sendFor(5);
    assertNothingIsParked();
  }

  /** As in a rolling deploy of a bad build. */
  @Test
  void norDoesOneWhileTheSoundWorkerRestarts() {
    start();
    Worker sound = hire(this::book);
    hire(this::rejectAll);
    sendFor(3);
    sound.close();
    sendFor(5);
    hire(this::book);
    sendFor(3);
    assertNothingIsParked();
  }

  /** The control. */
  @Test
  void norOneBesideAWorkerThatStays() {
    start();
    hire(this::book);
    hire(this::rejectAll);
    sendFor(8);
    assertNothingIsParked();
  }

  /** Both workers are live throughout, and only one of them ever says poison. */
  @Test
  void oneWithOldCodeParksNothingAfterTheOtherLosesItsDatabaseForASecond() {
    start();
    hire(this::book);
    hire(this::rejectRefunds);
    sendFor(3);
    soundOneIsCutOff = true;
    sendFor(1);
    soundOneIsCutOff = false;
    sendFor(12);
    assertNothingIsParked();
  }

  /** The control. */
  @Test
  void norIfTheOtherKeepsItsDatabase() {
    start();
    hire(this::book);
    hire(this::rejectRefunds);
    sendFor(16);
    assertNothingIsParked();
  }

  private void book(Delivery delivery) {
    if (soundOneIsCutOff) {
      throw new IllegalStateException("no connection to the database");
    }
  }

  private void rejectAll(Delivery delivery) {
    throw new PoisonMessageException("cannot be parsed");
  }

  private void rejectRefunds(Delivery delivery) {
    if (delivery.message().subKey().startsWith("refund")) {
      throw new PoisonMessageException("unknown kind");
    }
  }

  private void start() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 4, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters("pay", "ledger", "pay.dead", 3);
    producer = cluster.braid.producer("pay");
  }

  private Worker hire(Handler handler) {
    Worker worker = cluster.braid.worker("pay", "ledger", handler);
    worker.ready().join();
    return worker;
  }

  private void sendFor(int seconds) {
    for (int i = 0; i < 100 * seconds; i++, sent++) {
      String kind = sent % 20 == 0 ? "refund-" : "order-";
      var _ = producer.send(Message.of("shop-" + sent, kind + sent, new byte[8]));
      Wait.millis(10);
    }
    producer.flush();
  }

  private void assertNothingIsParked() {
    Wait.millis(2_000);
    Snapshot now = cluster.snapshot();
    assertThat(GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger")).parked().size())
        .as("parked, of %d sound sub-keys", sent)
        .isZero();
  }
}
