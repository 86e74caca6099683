package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A fault that is over must not leave a producer that fails every send for ever.
 *
 * <p>Trigger: a producer's first map does not come within its send deadline. That takes an outage
 * as long as the deadline; or, with a deadline of 2 s or less, just one silent node of three.
 */
@Tag("slow")
class StartingProducerIT {
  private static final ProducerOptions PROMPT =
      ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(2));

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Braid> applications = new ArrayList<>();
  private final AtomicLong attempts = new AtomicLong();

  @AfterEach
  void close() {
    applications.forEach(Braid::close);
  }

  @Test
  void controlProducersThatStartedBeforeOneNodeFrozeGoOn() {
    start(3);
    List<Producer> producers = Stream.generate(this::newProducer).limit(24).toList();
    producers.forEach(producer -> producer.ready().join());
    cluster.processes.node(3).pause();
    thawAndSend(producers);
  }

  /** Each picks a seed at random, so the chance that none of 24 picks node 3 is 1 in 17,000. */
  @Test
  void producersThatStartedWhileOneNodeWasFrozenGoOn() {
    start(3);
    cluster.processes.node(3).pause();
    thawAndSend(Stream.generate(this::newProducer).limit(24).toList());
  }

  private void thawAndSend(List<Producer> producers) {
    Wait.millis(3_000);
    cluster.processes.node(3).resume();
    cluster.awaitHealthy();
    assertThat(producers.stream().map(StartingProducerIT::errorOfFiveSends))
        .as("the last errors of producers that cannot send to a healthy cluster")
        .filteredOn(error -> !error.isEmpty())
        .isEmpty();
  }

  /** Empty as soon as one is saved. */
  private static String errorOfFiveSends(Producer producer) {
    String error = "";
    for (int i = 0; i < 5; i++) {
      Message message = Message.of("merchant", "order-" + i, new byte[1]);
      error = producer.send(message).handle((_, e) -> e == null ? "" : e.getMessage()).join();
      if (error.isEmpty()) {
        break;
      }
    }
    return error;
  }

  @Test
  void controlTheRecommendedRetryOutlastsAnOutage() {
    start(1);
    Producer producer = newProducer();
    producer.ready().join();
    cluster.processes.kill();
    retryThroughTheOutage(producer);
  }

  @Test
  void theRecommendedRetryOutlastsAnOutageInWhichTheProducerStarted() {
    start(1);
    cluster.processes.kill();
    retryThroughTheOutage(newProducer());
  }

  private void retryThroughTheOutage(Producer producer) {
    var saved = sendUntilSaved(producer, Message.of("merchant", "order", new byte[1]));
    Wait.millis(3_000);
    cluster.processes.start();
    cluster.awaitHealthy();
    for (int i = 0; i < 100 && !saved.isDone(); i++) {
      Wait.millis(100);
    }
    assertThat(saved.isDone() && !saved.isCompletedExceptionally())
        .as("saved within 10 s of the cluster's return, after %,d attempts", attempts.get())
        .isTrue();
  }

  /** The mistake is the application's, but it should cost an error or a slow retry. */
  @Test
  void theRecommendedRetryDoesNotSpinWhenTheTopicIsMissing() {
    cluster.start(1, Map.of());
    var _ = sendUntilSaved(newProducer(), Message.of("merchant", "order", new byte[1]));
    Wait.millis(5_000);
    assertThat(attempts.get()).as("attempts in 5 s").isLessThan(1_000);
  }

  private CompletableFuture<MessageId> sendUntilSaved(Producer producer, Message message) {
    return Resends.untilSaved(producer, producer.send(message), attempts::incrementAndGet);
  }

  private void start(int nodes) {
    cluster.start(nodes, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
  }

  private Producer newProducer() {
    applications.add(Braid.connect(cluster.seeds()));
    return applications.getLast().producer("payments", PROMPT);
  }
}
