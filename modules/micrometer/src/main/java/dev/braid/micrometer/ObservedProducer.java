package dev.braid.micrometer;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.Producer;
import dev.braid.api.SendException;
import java.util.concurrent.CompletableFuture;

record ObservedProducer(Producer producer, Sends sends) implements Producer {
  /** The message's own headers win, so a trace context that the application set is kept. */
  @Override
  public CompletableFuture<MessageId> send(Message message) {
    return sends.observe(
        headers -> {
          headers.putAll(message.headers());
          return producer.send(
              new Message(message.key(), message.subKey(), headers, message.value()));
        });
  }

  @Override
  public CompletableFuture<MessageId> resend(SendException failure) {
    return sends.observe(unused -> producer.resend(failure));
  }

  @Override
  public long id() {
    return producer.id();
  }

  @Override
  public CompletableFuture<Void> ready() {
    return producer.ready();
  }

  @Override
  public void resume(String key, String subKey) {
    producer.resume(key, subKey);
  }

  @Override
  public Stats stats() {
    return producer.stats();
  }

  @Override
  public void flush() {
    producer.flush();
  }

  @Override
  public void abort() {
    producer.abort();
  }

  @Override
  public void close() {
    producer.close();
  }
}
