package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.port.Loop;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class BufferedProducerTest {
  private final FakeHost fake = new FakeHost();
  private final Producer producer = FakeProducers.on(fake, ProducerOptions.DEFAULT);

  /** If it were told later, a send made in between could be stored with it still unanswered. */
  @Test
  void aSendOnItsWayToTheLoopFailsTogetherWithTheOneAheadOfIt() {
    var first = sendToTheLoop();
    var behind = send("order");
    var unrelated = send("other");

    timeOut(first);
    assertThat(behind).isCompletedExceptionally();
    assertThat(unrelated).isNotDone();
  }

  @RepeatedTest(50)
  void noSendThatIsMadeBeforeAFailureIsReportedGoesOn() throws InterruptedException {
    var first = sendToTheLoop();
    var early = new LinkedBlockingDeque<CompletableFuture<MessageId>>();
    Thread sender = new Thread(() -> sendUntilDone(first, early));
    sender.start();
    early.add(early.take());

    timeOut(first);
    sender.join();
    assertThat(early).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private void sendUntilDone(
      CompletableFuture<?> first, Queue<CompletableFuture<MessageId>> early) {
    try {
      for (var later = send("order"); !first.isDone(); later = send("order")) {
        early.add(later);
      }
    } catch (SendException refused) {
      early.add(CompletableFuture.failedFuture(refused));
    }
  }

  private CompletableFuture<MessageId> send(String subKey) {
    return producer.send(Message.of("key", subKey, new byte[0]));
  }

  private CompletableFuture<MessageId> sendToTheLoop() {
    var sent = send("order");
    while (!fake.tasks.isEmpty()) {
      fake.tasks.remove().run();
    }
    return sent;
  }

  private void timeOut(CompletableFuture<MessageId> sent) {
    fake.now += 3_600 * Loop.SECOND;
    while (!sent.isDone()) {
      fake.timers.remove().run();
    }
  }
}
