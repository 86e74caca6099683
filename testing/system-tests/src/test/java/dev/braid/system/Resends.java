package dev.braid.system;

import dev.braid.client.Producer;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.concurrent.CompletableFuture;

/** The retry in the Javadoc of {@link Producer}. */
final class Resends {
  private Resends() {}

  static CompletableFuture<MessageId> untilSaved(Producer producer, Message message) {
    return untilSaved(producer, producer.send(message), () -> {});
  }

  static CompletableFuture<MessageId> untilSaved(
      Producer producer, CompletableFuture<MessageId> sent, Runnable onAttempt) {
    onAttempt.run();
    return sent.exceptionallyCompose(
        failure ->
            failure instanceof SendException it && it.isRetriable()
                ? untilSaved(producer, producer.resend(it), onAttempt)
                : CompletableFuture.failedFuture(failure));
  }
}
