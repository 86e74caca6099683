package dev.braid.client;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Which sends wait for company. */
class GatheringTest {
  private final FakeHost fake = new FakeHost();
  private final LaneConnection wire = new LaneConnection(fake);
  private final Producer producer = wire.connect(ProducerOptions.DEFAULT);
  private int keys;

  @Test
  void aBusyProducersSendsLeaveTogether() {
    sendForTwoSeconds(10_000, this::newKey);
    sendWithoutAnswers(10_000, this::newKey);

    for (int i = 0; i < 20; i++) {
      sendAndRun(newKey());
    }
    assertThat(wire.frames).isEmpty();
    runTimers();
    assertThat(wire.frames).hasSize(1);
  }

  @Test
  void noneWaitsWhileTheLeadersHaveTimeToSpare() {
    sendForTwoSeconds(10_000, this::newKey);
    wire.saysBusy = false;
    sendFor(2 * SECOND, 10_000, this::newKey);
    sendWithoutAnswers(10_000, this::newKey);

    sendAndRun(newKey());
    assertThat(wire.frames).hasSize(1);
  }

  @Test
  void aThinProducersSendDoesNotWait() {
    sendForTwoSeconds(1_000, this::newKey);
    sendWithoutAnswers(1_000, this::newKey);

    sendAndRun(newKey());
    assertThat(wire.frames).hasSize(1);
  }

  @Test
  void aQuietKeyDoesNotWaitWhereOnlyASaleMakesTheProducerBusy() {
    sendForTwoSeconds(10_000, () -> "sale");
    sendWithoutAnswers(10_000, this::newKey);

    sendAndRun(newKey());
    assertThat(wire.frames).hasSize(1);
  }

  @Test
  void aCallerThatAwaitsEachAnswerNeverWaits() {
    wire.isUp = true;
    wire.saysBusy = true;
    for (int i = 0; i < 30_000; i++) {
      fake.now += SECOND / 10_000;
      var sent = send(newKey());
      fake.runTasks();
      assertThat(sent).isCompleted();
    }
  }

  @Test
  void norDoesOneThatSharesItsProducerWithABusyThread() throws InterruptedException {
    sendForTwoSeconds(10_000, this::newKey);
    sendWithoutAnswers(10_000, this::newKey);
    sendAndRun(newKey());
    assertThat(wire.frames).isEmpty();

    Thread other = new Thread(() -> sendAndRun(newKey()));
    other.start();
    other.join();
    assertThat(wire.frames).hasSize(1);
  }

  private void sendForTwoSeconds(int rate, Supplier<String> key) {
    wire.isUp = true;
    wire.saysBusy = true;
    sendFor(2 * SECOND + 100 * MILLISECOND, rate, key);
  }

  /** For long enough to show that this thread does not await them. */
  private void sendWithoutAnswers(int rate, Supplier<String> key) {
    wire.isUp = false;
    sendFor(10 * MILLISECOND, rate, key);
    wire.frames.clear();
  }

  private void sendFor(long nanos, int rate, Supplier<String> key) {
    for (long end = fake.now + nanos; fake.now < end; ) {
      fake.now += SECOND / rate;
      sendAndRun(key.get());
      runTimers();
    }
  }

  private void runTimers() {
    List<Runnable> due = List.copyOf(fake.timers);
    fake.timers.clear();
    due.forEach(Runnable::run);
    fake.runTasks();
  }

  private String newKey() {
    return "merchant-" + keys++;
  }

  private void sendAndRun(String key) {
    var unused = send(key);
    fake.runTasks();
  }

  private CompletableFuture<MessageId> send(String key) {
    return producer.send(Message.of(key, "order", new byte[10]));
  }
}
