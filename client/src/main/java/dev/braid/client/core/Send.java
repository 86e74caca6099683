package dev.braid.client.core;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;

/** A message on its way, from the call that sends it until it is saved or fails. */
public abstract class Send {
  final byte[] record;
  final long position;
  final long deadlineNanos;

  long sequence;
  int digest;
  long stampMillis;
  long sentAt;

  /** Attempts at the present lane that may have been written. */
  int doubts;

  boolean resent;

  protected Send(byte[] record, long deadlineNanos) {
    this.record = record;
    this.position = Records.position(record, 0, record.length);
    this.deadlineNanos = deadlineNanos;
  }

  public final Message message() {
    return Records.message(record, 0, record.length);
  }

  /** Whether an attempt at it is not known to have been refused. */
  public final boolean mayBeWritten() {
    return doubts > 0;
  }

  final boolean sharesKeyWith(Send other) {
    return Position.keyStart(position) == Position.keyStart(other.position);
  }

  protected abstract void saved();

  /** The later sends of its sub-key that the core holds are failed next, in order. */
  protected abstract void failed(String reason);
}
