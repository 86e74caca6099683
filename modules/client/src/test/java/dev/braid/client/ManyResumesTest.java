package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Many sends of one sub-key fail, and each callback resumes it, while many more are held. */
class ManyResumesTest {
  private static final Message MESSAGE = Message.of("shop", "", new byte[8]);

  private final FakeHost fake = new FakeHost();
  private final Producer producer = FakeProducers.on(fake, ProducerOptions.DEFAULT);
  private final List<CompletableFuture<MessageId>> held = new ArrayList<>();

  /** It takes a second. If each resume went through the held sends, it would take many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theReportEnds() {
    failAndResume(80_000);

    assertThat(held).hasSize(80_000).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void everyHeldSendIsStillAwaitedInItsTurn() {
    failAndResume(3);

    for (int i = 0; i < 2; i++) {
      SendException next = failureOf(held.get(i + 1));
      assertThatThrownBy(() -> producer.resend(next)).hasMessageContaining("resume()");
      assertThat(producer.resend(failureOf(held.get(i)))).isNotDone();
    }
    assertThatThrownBy(() -> producer.send(MESSAGE)).hasMessageContaining("resume()");
    assertThat(producer.resend(failureOf(held.get(2)))).isNotDone();
  }

  /** So many fail, and as many are held. */
  private void failAndResume(int count) {
    var first = producer.send(MESSAGE);
    var unused =
        first
            .handle((id, failure) -> CompletableFuture.runAsync(() -> hold(count)).join())
            .thenRun(this::resume);
    for (int i = 1; i < count; i++) {
      unused = producer.send(MESSAGE).handle((id, failure) -> resume());
    }
    while (!fake.tasks.isEmpty()) {
      fake.tasks.remove().run();
    }
    fake.now += 61 * Clock.SECOND;
    while (!first.isDone()) {
      fake.timers.remove().run();
    }
  }

  private Void resume() {
    producer.resume("shop", "");
    return null;
  }

  private void hold(int count) {
    for (int i = 0; i < count; i++) {
      held.add(producer.send(MESSAGE));
    }
  }

  private static SendException failureOf(CompletableFuture<MessageId> sent) {
    return (SendException) sent.handle((id, failure) -> failure).join();
  }
}
