package dev.braid.client;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Real producers on a {@link FakeHost}. */
final class FakeProducers {
  static final Address SEED = Address.parseAll("node:1").get(0);

  private FakeProducers() {}

  static Producer on(FakeHost fake, ProducerOptions options) {
    Contact contact = new Contact(List.of(SEED), "");
    return new BufferedProducer(
        fake.host, new MapFetcher(fake.host, contact), contact, "t", 1, options, new HashSet<>());
  }

  /** The retry in the Javadoc of {@link Producer}. */
  static CompletableFuture<MessageId> sendUntilSaved(
      Producer producer, Message message, Runnable onAttempt) {
    synchronized (producer) {
      return untilSaved(producer, producer.send(message), onAttempt);
    }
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
