package dev.braid.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.SubKey;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class AnswerWindowTest {
  @Test
  void aPauseOfThisProcessDoesNotCountAgainstTheProgram() throws InterruptedException {
    Duration limit = Duration.ofSeconds(5);
    AnswerWindow window = new AnswerWindow();
    var _ = window.add("paid", new SubKey("shop", "order"), new CompletableFuture<>());
    long woke = System.nanoTime() + Duration.ofMinutes(1).toNanos();

    int millis = 0;
    while (window.overdue(limit, woke + Duration.ofMillis(millis).toNanos()).isEmpty()) {
      millis += 20;
    }
    assertThat(millis).isBetween(4_500, 5_000);
  }

  @Test
  void aReplayWaitsForItsSubKeysUnansweredMessageAndThenRepeatsThat() throws Exception {
    SubKey order = SubKey.of(Message.of("shop", "order", new byte[0]));
    AnswerWindow window = new AnswerWindow();
    var first = window.add("refunded", order, new CompletableFuture<>());

    var replay =
        new FutureTask<>(() -> window.add("paid", order, new CompletableFuture<>()).isDone());
    Thread thread = Thread.ofPlatform().daemon().start(replay);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(window.remove("paid")).isNull();

    assertThat(window.remove("refunded")).isSameAs(first);
    replay.get();
    assertThat(window.remove("paid")).isNotNull();
    assertThat(window.add("refunded", order, new CompletableFuture<>())).isNotSameAs(first);
  }
}
