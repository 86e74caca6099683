package dev.braid.client.core.producer;

import dev.braid.api.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;

/** A message on its way, from the call that sends it until it is saved or fails. */
public abstract class Send {
  final byte[] record;
  final long position;
  final long deadlineNanos;

  /** These two spare the loop from reading the record, which another core wrote. */
  final int recordLength;

  final int fingerprint;

  Send nextInOutbox;
  long sequence;
  int digest;
  long stampMillis;
  long createdAt;
  long sentAt;

  /** Attempts at the present lane that may have been written. */
  int doubts;

  /** Whether it has been sent to its present lane. */
  boolean resent;

  /** Whether it waited to share a packet, and so its answer may too. */
  boolean lingered;

  protected Send(byte[] record, long deadlineNanos) {
    this.record = record;
    this.position = Records.position(record, 0, record.length);
    this.recordLength = record.length;
    this.fingerprint = Records.digest(0, record, 0, record.length);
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
