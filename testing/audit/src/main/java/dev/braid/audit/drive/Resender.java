package dev.braid.audit.drive;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.Producer;
import dev.braid.api.SendException;
import dev.braid.audit.history.History;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/**
 * An application that passes each failure to {@code Producer.resend}, outside the callback, and
 * goes on sending new messages meanwhile. The producer alone keeps them in order.
 */
final class Resender implements Sender {
  private final Producer producer;
  private final Attempts attempts;
  private final NavigableMap<Long, SendException> failures = new ConcurrentSkipListMap<>();
  private long next;

  Resender(Producer producer, Attempts attempts) {
    this.producer = producer;
    this.attempts = attempts;
  }

  @Override
  public void sendUpTo(long due) {
    for (; next < due; next++) {
      Message message = attempts.begin(next);
      attempt(next, () -> producer.send(message));
    }
    Set<String> refused = new HashSet<>();
    for (var entry : List.copyOf(failures.entrySet())) {
      long number = entry.getKey();
      SendException failure = entry.getValue();
      if (!refused.contains(failure.message().subKey())) {
        failures.remove(number);
        if (!attempt(number, () -> producer.resend(failure))) {
          refused.add(failure.message().subKey());
        }
      }
    }
  }

  /** Returns whether the producer admitted it. */
  private boolean attempt(long number, Supplier<CompletableFuture<MessageId>> send) {
    long called = History.now();
    try {
      var _ =
          send.get()
              .whenComplete(
                  (id, error) -> {
                    if (error == null) {
                      attempts.onSaved(number, called, id, false);
                    } else {
                      onFailed(number, called, error);
                    }
                  });
      return true;
    } catch (SendException e) {
      onFailed(number, called, e);
      return false;
    }
  }

  private void onFailed(long number, long called, Throwable error) {
    attempts.onFailed(number, called, error);
    if (error instanceof SendException failure) {
      failures.put(number, failure);
    }
  }

  @Override
  public void abort() {
    producer.abort();
  }
}
