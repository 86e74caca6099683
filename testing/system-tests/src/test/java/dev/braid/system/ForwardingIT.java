package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.BraidException;
import dev.braid.client.Outputs;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.WorkerOptions;
import dev.braid.examples.Fraud;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Forwarding through the Java API, on real processes. */
@Timeout(600)
class ForwardingIT {
  private static final List<String> TOPICS = List.of("payments", "verdicts", "alerts");
  private static final int BURST = 6_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private final ArrayDeque<Process> workers = new ArrayDeque<>();
  private final List<Message> sent = new ArrayList<>();
  private final List<CompletableFuture<?>> sends = new ArrayList<>();
  private final LongAdder verdicts = new LongAdder();

  @AfterEach
  void stop() {
    workers.forEach(it -> it.destroyForcibly().onExit().join());
  }

  /** Each fault comes while a burst of the sale is being forwarded. */
  @Test
  void theExampleGivesEachPaymentOfASaleOneVerdictThroughKills() throws Exception {
    cluster.start(3, Map.of());
    TOPICS.forEach(it -> cluster.admin.createTopic(it, 2, TopicSettings.DEFAULT));
    cluster.braid.worker("verdicts", "payouts", _ -> verdicts.increment());
    Producer producer =
        cluster.braid.producer(
            "payments", ProducerOptions.DEFAULT.withDeadline(Duration.ofMinutes(5)));
    hire();
    hire();

    int killed = 0;
    for (int round = 0; round < 6; round++) {
      sendBurst(producer);
      Wait.until(() -> assertThat(verdicts.sum()).isGreaterThan(sent.size() - BURST));
      switch (round) {
        case 0, 3 -> List.of("payments", "verdicts").forEach(this::splitTheSale);
        case 1, 4 -> {
          killed = leaderOfTheSale(round / 4);
          cluster.processes.node(killed).kill();
        }
        default -> restart(killed);
      }
      workers.remove().destroyForcibly().waitFor();
      hire();
    }
    sends.forEach(CompletableFuture::join);
    awaitNoLag();

    Wait.until(this::checkTheSale); // The lag of a lane in slices is an estimate.
  }

  private void checkTheSale() {
    List<Message> stored = read("verdicts");
    assertThat(byOrder(stored, 1)).isEqualTo(byOrder(sent, 0));
    List<Message> suspicious =
        stored.stream().filter(it -> Integer.parseInt(word(it, 0)) >= Fraud.SUSPICIOUS).toList();
    List<Message> alerts = read("alerts");
    assertThat(byOrder(alerts, 1)).isEqualTo(byOrder(suspicious, 1)).isNotEmpty();
    assertThat(byOrder(alerts, 0)).as("one call's scores").isEqualTo(byOrder(suspicious, 0));
  }

  @Test
  void aBatchForwardsTheLargestMessageAndMistakesAreRefused() {
    cluster.start(1, Map.of());
    TOPICS.forEach(it -> cluster.admin.createTopic(it, 1, TopicSettings.DEFAULT));
    Message largest = Message.of("k", "s", new byte[Limits.MESSAGE_BYTES - 2]);
    List<String> to = List.of("verdicts");
    var kept = new AtomicReference<Outputs>();
    cluster.braid.forwardingBatchWorker(
        "payments",
        "fraud",
        to,
        WorkerOptions.DEFAULT,
        (batch, outputs) -> {
          for (int i = 0; i < batch.size(); i++) {
            Outputs own = outputs.get(i);
            kept.set(own);
            own.forward("verdicts", largest);
            assertThatThrownBy(() -> own.forward("verdicts", largest))
                .hasMessageContaining("1 MiB");
            assertThatThrownBy(() -> own.forward("alerts", largest)).hasMessageContaining("alerts");
            if (batch.get(i).attempt() == 1) {
              throw new IOException("this call's outputs must not count");
            }
          }
        });
    try (Producer producer = cluster.braid.producer("payments")) {
      List.of("a", "b", "c")
          .forEach(it -> sends.add(producer.send(Message.of(it, it, new byte[1]))));
    }
    awaitNoLag();

    assertThat(read("verdicts"))
        .hasSize(3)
        .allMatch(it -> it.value().length == largest.value().length);
    assertThatThrownBy(() -> kept.get().forward("verdicts", largest))
        .isInstanceOf(IllegalStateException.class);
    var lost =
        cluster.braid.forwardingWorker(
            "payments", "lost", List.of("typo"), WorkerOptions.DEFAULT, (_, _) -> {});
    assertThatThrownBy(() -> lost.ready().join()).hasMessageContaining("forward to topic typo");
  }

  private void hire() throws IOException {
    workers.add(ExamplesIT.java(Fraud.class, cluster, "4"));
  }

  /** Nine in ten are the sale's. Each value is its place among all that were sent. */
  private void sendBurst(Producer producer) {
    for (int i = 0; i < BURST; i++) {
      String merchant = i % 10 == 0 ? "merchant-" + i % 170 : "sale";
      sent.add(Message.of(merchant, "order-" + i % 301, ("" + sent.size()).getBytes(UTF_8)));
      sends.add(producer.send(sent.getLast()));
    }
  }

  /** The load may split the lane first, which does as well. */
  private void splitTheSale(String topic) {
    long lane = laneOfTheSale(topic).id();
    Wait.until(
        () -> {
          try {
            cluster.admin.splitLane(lane, 3);
          } catch (BraidException refused) {
            assertThat(laneOfTheSale(topic).id()).as(refused.getMessage()).isNotEqualTo(lane);
          }
        });
  }

  private int leaderOfTheSale(int topic) {
    int log = laneOfTheSale(TOPICS.get(topic)).log();
    return Wait.untilNot(0, () -> cluster.admin.cluster().logs().get(log).leader());
  }

  private void restart(int node) {
    cluster.processes.node(node).start();
    awaitNoLag();
    cluster.awaitHealthy();
  }

  private LaneInfo laneOfTheSale(String topic) {
    ClusterView view = cluster.admin.cluster();
    return view.openLanes(view.topic(topic).orElseThrow().id()).stream()
        .filter(it -> it.range().overlaps(Range.ofKey("sale")))
        .findFirst()
        .orElseThrow();
  }

  /** A group's lag counts its outputs that are not stored. */
  private void awaitNoLag() {
    sends.forEach(CompletableFuture::join);
    Wait.until(
        () -> {
          Snapshot now = cluster.snapshot();
          assertThat(GroupLag.totals(now, now.topics("payments")))
              .isNotEmpty()
              .allMatch(it -> it.unansweredLanes() == 0 && it.lagMessages() == 0);
        });
  }

  /** Parents first. */
  private List<Message> read(String topic) {
    ClusterView view = cluster.admin.cluster();
    int id = view.topic(topic).orElseThrow().id();
    List<Message> stored = new ArrayList<>();
    for (LaneInfo lane : view.lanes().stream().sorted(LaneInfo.PARENTS_FIRST).toList()) {
      for (long offset = 0; lane.topic() == id; ) {
        Page page = cluster.admin.readLane(lane.id(), lane.range(), offset);
        if (page.to() == page.from()) {
          break;
        }
        page.deliveries().forEach(it -> stored.add(it.message()));
        offset = page.to();
      }
    }
    return stored;
  }

  private static Map<String, List<String>> byOrder(List<Message> messages, int word) {
    return messages.stream()
        .collect(
            groupingBy(
                it -> it.key() + " " + it.subKey(), mapping(it -> word(it, word), toList())));
  }

  private static String word(Message message, int index) {
    return new String(message.value(), UTF_8).split(" ", -1)[index];
  }
}
