package dev.braid.micrometer;

import dev.braid.api.Message;
import dev.braid.api.NamedProducer;
import java.util.concurrent.CompletableFuture;

record ObservedNamedProducer(NamedProducer producer, Sends sends) implements NamedProducer {
  @Override
  public CompletableFuture<Receipt> send(long number, Message message) {
    return sends.observe(unused -> producer.send(number, message));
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
