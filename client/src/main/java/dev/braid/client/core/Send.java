package dev.braid.client.core;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;

/** A message on its way, from the call that sends it until it is saved or fails. */
public abstract class Send {
  final byte[] record;
  final long position;
  final long deadlineNanos;

  long sequence;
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

  public final long position() {
    return position;
  }

  final boolean sharesKeyWith(Send other) {
    return Position.keyStart(position) == Position.keyStart(other.position);
  }

  protected abstract void saved();

  protected abstract void failed(boolean mayBeWritten, String reason);
}
