package dev.braid.client;

import dev.braid.client.SendException.Outcome;
import dev.braid.client.core.producer.Send;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.SubKey;
import java.util.concurrent.CompletableFuture;

/** A message of a {@link BufferedProducer}, through all its failures and resends. */
final class PendingSend extends Send implements Runnable {
  /** What a {@link SendException} needs to be resent: its message, and which failure of it. */
  record Retry(PendingSend pending, int failures) {}

  final BufferedProducer producer;

  /** That of its ID. */
  final long counter;

  /** The room that it needs in the {@link SendBuffer}. */
  final int bytes;

  // Guarded by the lock.
  boolean holdsRoom;
  boolean mayUseReserve;

  /** Null unless it is in the index of {@link UnansweredSends}. */
  SubKey indexedAs;

  // Written under the lock, and by other threads only while the core owes it no answer.
  CompletableFuture<MessageId> future;
  long admission;
  boolean isAccepted;
  int failures;

  /** Null until it has waited or failed. */
  SubKey subKey;

  /** Its call has waited for as long as it may. */
  volatile boolean isOverdue;

  /** Whether the core owes it an answer. Used only on the loop. */
  boolean isInCore;

  PendingSend(
      BufferedProducer producer, long counter, byte[] record, long madeAt, long deadlineNanos) {
    super(record, deadlineNanos);
    this.madeAt = madeAt;
    this.producer = producer;
    this.counter = counter;
    this.bytes = record.length + SendBuffer.SEND_OVERHEAD_BYTES;
  }

  /** In the place of one that was packed. */
  PendingSend(BufferedProducer producer, MessageId id, byte[] record) {
    super(record, id);
    this.producer = producer;
    this.counter = id.counter();
    this.bytes = record.length + SendBuffer.SEND_OVERHEAD_BYTES;
  }

  /** Before it is handed to the core. */
  void gatherIf(boolean mayWait) {
    mayGather = mayWait;
  }

  long madeAt() {
    return madeAt;
  }

  /** Hands it to the core, on the loop and in order, unless it has failed on its way. */
  @Override
  public void run() {
    if (failures == 0) {
      isInCore = true;
      producer.core.send(this);
    }
  }

  void runAgain(int afterFailures, long deadlineNanos) {
    if (failures == afterFailures) {
      isInCore = true;
      producer.core.resend(this, deadlineNanos);
    }
  }

  Outcome outcome() {
    return mayBeWritten() ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN;
  }

  Retry retry() {
    return new Retry(this, failures);
  }

  void report(String reason) {
    if (!isRetriable()) {
      producer.onStuck(this, reason);
    }
    answer(new SendException(id(), outcome(), reason, isRetriable() ? retry() : null));
  }

  /** On the loop, and without the lock. A null failure means that it is saved. */
  void answer(SendException failure) {
    if (future instanceof ListenedAnswer listened) {
      listened.give(id(), failure == null ? null : message(), failure);
    } else if (failure == null) {
      Callbacks.complete(future, id());
    } else {
      Callbacks.fail(future, failure);
    }
  }

  @Override
  protected void saved() {
    producer.saves.add(this);
  }

  @Override
  protected void failed(String reason) {
    if (isInCore) {
      producer.reportFailures(SubKey.of(message()), reason);
    }
  }

  @Override
  protected boolean mayBeResent() {
    return producer.mayResend(this);
  }

  @Override
  protected void released() {
    producer.freeRoomIfIdle(this);
  }
}
