package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.port.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order's first event fills the buffer, fails and is given up, while a send waits for room. */
@Timeout(30)
class WaitingSendTest {
  private final FakeHost fake = new FakeHost();
  private final Producer producer =
      FakeProducers.on(
          fake, ProducerOptions.DEFAULT.withBufferBytes(1).withMaxBlock(Duration.ofDays(1)));

  /** What the waiting send has thrown, or null if it was admitted. */
  private final CompletableFuture<SendException> refusal = new CompletableFuture<>();

  @ParameterizedTest(name = "it came before the failure: {0}")
  @ValueSource(booleans = {true, false})
  void itNeverFollowsTheGap(boolean before) throws Exception {
    var first = producer.send(event("order"));
    if (before) {
      beginToWait("order");
    }
    timeOut(
        first,
        () -> {
          if (!before) {
            beginToWait("order");
          }
          producer.resume("shop", "order");
        });

    assertThat(refusal.get()).isNotNull();
    assertThat(refusal.get().outcome()).isEqualTo(SendException.Outcome.NOT_WRITTEN);
    assertThat(producer.resend(refusal.get())).isNotDone();
  }

  @Test
  void aSubKeyThatHasNoGapGoesOn() throws Exception {
    var first = producer.send(event("order"));
    beginToWait("another order");
    timeOut(
        first,
        () -> {
          producer.resume("shop", "order");
          producer.resume("shop", "another order");
        });

    assertThat(refusal.get()).isNull();
  }

  /** If it waited, the next resume would fail it, and its own resume another, for ever. */
  @Test
  void noSendBeginsToWaitBehindOneThatMustFail() throws Exception {
    var unused = producer.send(event("filler"));
    beginToWait("order");
    synchronized (producer) {
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> producer.send(event("order"))).hasMessageContaining("full");
      producer.resume("shop", "order");
      assertThatThrownBy(() -> producer.send(event("order"))).hasMessageContaining("earlier");
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(refusal.get()).as("it fails without waiting for room").isNotNull();
  }

  @Test
  void aLaterSendDoesNotOvertakeIt() throws Exception {
    var first = producer.send(event("filler"));
    beginToWait("order");
    synchronized (producer) {
      timeOut(first, () -> {});
      Thread.currentThread().interrupt(); // So that it cannot wait for its turn.
      assertThatThrownBy(() -> producer.send(event("order"))).isInstanceOf(SendException.class);
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  /** Resends go in the order of their IDs. */
  @Test
  void thoseThatAFailureRefusesGetTheirIdsInTurn() throws Exception {
    var first = producer.send(event("order"));
    var refusals = Stream.generate(CompletableFuture<SendException>::new).limit(16).toList();
    refusals.forEach(it -> beginToWait("order", it));
    synchronized (producer) {
      producer.notify(); // A spurious wake-up, after which the first is last in the JVM's queue.
    }
    Thread.sleep(100);
    timeOut(first, () -> {});

    assertThat(refusals.stream().map(it -> it.join().id().counter()).toList()).isSorted();
  }

  @Test
  void soDoesOneThatStopsWaiting() throws Exception {
    var first = producer.send(event("filler"));
    beginToWait("order");
    Thread.currentThread().interrupt();
    var later = catchThrowableOfType(SendException.class, () -> producer.send(event("order")));
    assertThat(Thread.interrupted()).isTrue();
    timeOut(first, () -> {});

    assertThat(refusal.get().id().counter()).isLessThan(later.id().counter());
  }

  private void beginToWait(String order) {
    beginToWait(order, refusal);
  }

  private void beginToWait(String order, CompletableFuture<SendException> refusal) {
    Thread sender =
        new Thread(
            () -> {
              try {
                var unused = producer.send(event(order));
                refusal.complete(null);
              } catch (SendException refused) {
                refusal.complete(refused);
              }
            });
    sender.start();
    while (sender.isAlive() && sender.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
  }

  private void timeOut(CompletableFuture<MessageId> sent, Runnable callback) {
    var unused = sent.whenComplete((id, failure) -> callback.run());
    while (!fake.tasks.isEmpty()) {
      fake.tasks.remove().run();
    }
    fake.now += 61 * Clock.SECOND;
    while (!sent.isDone()) {
      fake.timers.remove().run();
    }
  }

  private static Message event(String order) {
    return Message.of("shop", order, new byte[1]);
  }
}
