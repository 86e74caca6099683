package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two threads send to one sub-key in an outage, with the retry that {@link Producer} documents. */
class SharedSubKeyTest {
  private static final Message EVENT = Message.of("merchant", "order", new byte[1]);

  private final FakeHost fake = new FakeHost();
  private final Producer producer = FakeProducers.on(fake, ProducerOptions.DEFAULT);
  private final List<CompletableFuture<?>> sends = new CopyOnWriteArrayList<>();
  private final AtomicInteger attempts = new AtomicInteger();

  @Test
  @Timeout(30)
  void aThreadThatStallsBeforeItHasAttachedItsCallbackFailsNobody() throws InterruptedException {
    Thread other = new Thread(this::sendAndTimeOut);
    Runnable stall =
        () -> {
          if (attempts.incrementAndGet() == 1) {
            other.start();
            while (other.isAlive() && !isWaitingForTheProducer(other)) {
              Thread.onSpinWait();
            }
          }
        };

    sends.add(FakeProducers.sendUntilSaved(producer, EVENT, stall));
    other.join();

    assertThat(sends).hasSize(2).noneMatch(CompletableFuture::isDone);
    assertThat(attempts).hasValue(4);
    assertThat(producer.send(EVENT)).isNotDone();
  }

  private boolean isWaitingForTheProducer(Thread thread) {
    return Thread.holdsLock(producer) && thread.getState() == Thread.State.BLOCKED;
  }

  /** It plays the loop too. */
  private void sendAndTimeOut() {
    sends.add(FakeProducers.sendUntilSaved(producer, EVENT, attempts::incrementAndGet));
    while (!fake.tasks.isEmpty()) {
      fake.tasks.remove().run();
    }
    fake.now += 61 * Clock.SECOND;
    for (int due = fake.timers.size(); due > 0; due--) {
      fake.timers.remove().run();
    }
  }
}
