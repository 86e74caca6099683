package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.ParkedRow;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A group that is owed thousands of messages must not be shown with a lag of 0.
 *
 * <p>Trigger 1: a sub-key is parked, and its dead-letter topic takes no writes (here, its quota).
 * Trigger 2: a released sub-key has yet to be replayed. Cause of both: {@code LaneDelivery.report}
 * counts only slices, and neither {@code ParkedSubKey.offset} nor the dead letters that are due.
 * {@code GroupLag.of} then hides a sealed lane with a lag of 0, although its children wait for it.
 *
 * <p>Trigger 3: a lane is split while the controller is down. Cause: {@code GroupLag.of} goes
 * through the directory's lanes, and ignores the children that their leaders have just reported.
 */
@Tag("slow")
class FalseLagIT {
  private static final String TOPIC = "payments";
  private static final int OWED = 5_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final AtomicInteger handled = new AtomicInteger();
  private Worker worker;

  @Test
  void controlParkedMessagesAreCountedAsDeadLetters() {
    park(TopicSettings.DEFAULT);
    Wait.until(() -> assertThat(answered().parked().getFirst().letters()).isEqualTo(OWED + 1));
  }

  @Test
  void messagesThatAreNeitherHandledNorDeadLetteredAreLag() throws IOException {
    park(TopicSettings.DEFAULT.withQuotaBytes(10_000));
    Wait.millis(5_000);
    GroupLag lag = answered();
    assertThat(handled).hasValue(0);
    assertThat(lag.group().lagMessages() + lag.parked().getFirst().letters())
        .as("lag and dead letters in%n%s%s", lag.text(), lagMetrics())
        .isGreaterThan(OWED / 2);
  }

  @Test
  void aReleasedSubKeyThatHasYetToBeReplayedIsLag() throws IOException {
    park(TopicSettings.DEFAULT);
    Wait.until(() -> assertThat(answered().parked().getFirst().letters()).isEqualTo(OWED + 1));
    worker.close();
    ParkedRow row = answered().parked().getFirst();
    cluster.admin.releaseSubKey(row.lane(), groupId(), row.id(), 0);
    Wait.millis(5_000);
    GroupLag lag = answered();
    assertThat(handled).hasValue(0);
    assertThat(lag.group().lagMessages())
        .as("lag in%n%s%s", lag.text(), lagMetrics())
        .isGreaterThan(OWED / 2);
  }

  private void park(TopicSettings ofDeadLetters) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.createTopic(
        "dead", 1, ofDeadLetters.withRetention(Duration.ofMillis(Long.MAX_VALUE)));
    worker = cluster.braid.worker(TOPIC, "ledger", this::handle);
    worker.ready().join();
    cluster.admin.setDeadLetters(TOPIC, "ledger", "dead", DeadLetterPolicy.MANUAL);
    Producer producer = cluster.braid.producer(TOPIC);
    producer.send(Message.of("merchant", "order", new byte[1])).join();
    StuckMessage stuck =
        Wait.reading(this::ledger, it -> assertThat(it.stuck()).hasSize(1)).stuck().getFirst();
    cluster.admin.deadLetterMessage(stuck.lane(), groupId(), MessageId.parse(stuck.id()));
    send(producer, false);
  }

  private void handle(Delivery delivery) {
    if (delivery.message().value().length == 1) {
      throw new IllegalStateException("poison");
    }
    handled.incrementAndGet();
  }

  @Test
  void controlTheLagInChildrenIsCounted() {
    splitAndSend(false);
  }

  @Test
  void theLagInChildrenIsCountedWhileTheControllerIsDown() {
    splitAndSend(true);
  }

  private void splitAndSend(boolean withoutController) {
    cluster.start(6, Map.of("replace-after-millis", "600000"));
    List<Integer> doomed = List.of(1, 2);
    LaneInfo lane = createTopicAwayFrom(doomed);
    cluster.admin.ensureGroup(TOPIC, "ledger", GroupSettings.DEFAULT);
    Producer producer = cluster.braid.producer(TOPIC);
    producer.ready().join();
    Wait.millis(1_000);
    if (withoutController) {
      doomed.forEach(node -> cluster.processes.node(node).kill());
    }

    cluster.admin.splitLane(lane.id(), 2);
    send(producer, true);
    Wait.millis(3_000);

    GroupLag lag = ledger();
    assertThat(lag.group().lagMessages() >= OWED || lag.group().unansweredLanes() > 0)
        .as("%,d unread messages are counted, or the lag says 'or more', in%n%s", OWED, lag.text())
        .isTrue();
  }

  /** Each new topic goes to the next log. Returns its lane, whose log survives those nodes. */
  private LaneInfo createTopicAwayFrom(List<Integer> doomed) {
    for (int filler = 0; filler < 20; filler++) {
      cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
      ClusterView view = cluster.admin.cluster();
      LaneInfo lane = view.openLanes(view.topic(TOPIC).orElseThrow().id()).getFirst();
      LogInfo log = view.log(lane.log()).orElseThrow();
      if (log.voters().stream().map(ReplicaId::node).filter(doomed::contains).count() < 2) {
        return lane;
      }
      cluster.admin.deleteTopic(TOPIC);
      cluster.admin.createTopic("filler-" + filler, 1, TopicSettings.DEFAULT);
    }
    throw new AssertionError("every log needs nodes " + doomed);
  }

  private static void send(Producer producer, boolean spread) {
    AtomicInteger saved = new AtomicInteger();
    for (int i = 0; i < OWED; i++) {
      Message message = Message.of(spread ? "merchant-" + i : "merchant", "order", new byte[0]);
      var _ = producer.send(message).thenRun(saved::incrementAndGet);
    }
    Wait.until(() -> assertThat(saved).hasValue(OWED));
  }

  private int groupId() {
    return cluster.snapshot().group(TOPIC, "ledger").id();
  }

  /** A node that stalls for a second is left out of a reading, which then says "or more". */
  private GroupLag answered() {
    return Wait.reading(this::ledger, it -> assertThat(it.group().unansweredLanes()).isZero());
  }

  private GroupLag ledger() {
    Snapshot now = cluster.snapshot();
    return GroupLag.of(now, now.topic(TOPIC), now.group(TOPIC, "ledger"));
  }

  private List<String> lagMetrics() throws IOException {
    URI page = URI.create(cluster.processes.consoleUrl(1).orElseThrow()).resolve("/metrics");
    try (InputStream in = page.toURL().openStream()) {
      String text = new String(in.readAllBytes(), UTF_8);
      return text.lines().filter(line -> line.startsWith("braid_group_lag")).toList();
    }
  }
}
