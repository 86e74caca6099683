package dev.braid.client.core.producer;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;

/**
 * A message on its way, from the call that sends it until it is saved or fails. One that has failed
 * may be {@linkplain ProducerCore#resend resent}, and is stored once at most.
 */
public abstract class Send extends IntrusiveList.Element {
  enum State {
    /** In no outbox, and not written. */
    UNWRITTEN,
    /** In an outbox, and owed an answer. */
    QUEUED,
    /** It failed while in doubt, and stays in its outbox until its lane settles it. */
    KEPT,
    SAVED,
    /** It left its outbox while in doubt, so nobody can tell any more whether it is written. */
    FORGOTTEN
  }

  final byte[] record;
  final long position;
  long deadlineNanos;
  State state = State.UNWRITTEN;

  /** The next in its outbox. */
  Send behind;

  /** Whether its lane has only a part of its key. */
  boolean isSplit;

  /** Whether its key was surging. Only then may other keys' later sends overtake it in a lane. */
  boolean isSurge;

  /** Whether it may wait in a {@link Gathering}. */
  protected boolean mayGather;

  long sequence;
  int digest;
  long stampMillis;
  long sentAt;

  /** When the application sent it; 0 until that is known. */
  protected long madeAt;

  /** Attempts at the present lane that may have been written. */
  int doubts;

  /** Whether an earlier attempt was still in doubt as its last one left. */
  boolean retriedInDoubt;

  /** Its lane is not to count it as heat, since it is sent again or has been held up. */
  boolean resent;

  boolean hasLeft;

  /** It failed for a reason that does not pass, as a deleted topic or a stopped producer. */
  boolean rejected;

  /** Null until it is first asked for. Threads that race to set it set equal, immutable values. */
  private MessageId lazyId;

  protected Send(byte[] record, long deadlineNanos) {
    this.record = record;
    this.position = Records.position(record, 0, record.length);
    this.deadlineNanos = deadlineNanos;
  }

  /** Of one that is unpacked. */
  protected Send(byte[] record, MessageId id) {
    this(record, 0);
    this.lazyId = id;
  }

  public final boolean isSurge() {
    return isSurge;
  }

  /** Only before it is handed to the core. */
  public final void takeClassOf(Send other) {
    isSurge = other.isSurge;
  }

  /** Only before it is handed to the core. */
  public final void setDeadline(long nanos) {
    deadlineNanos = nanos;
  }

  /** From any thread. The first call hashes the record. */
  public MessageId id() {
    MessageId id = lazyId;
    if (id == null) {
      id = Records.id(record, 0, record.length);
      lazyId = id;
    }
    return id;
  }

  /**
   * Spares the loop the hash of {@link #id}. It never throws, since the send may be on its way, and
   * its caller would take it for failed.
   */
  public final void prepareId() {
    try {
      id();
    } catch (Error fullHeap) {
      // The loop tries again, and stops the producer if it cannot either.
    }
  }

  public final Message message() {
    return Records.message(record, 0, record.length);
  }

  /** Of a failed send: whether an attempt at it is not known to have been refused. */
  public final boolean mayBeWritten() {
    return doubts > 0 || (state != State.UNWRITTEN && state != State.QUEUED);
  }

  /** Of a failed send: whether a resend could save it. */
  public final boolean isRetriable() {
    return !rejected && state != State.FORGOTTEN;
  }

  /** Of a failed send: whether the core still holds it. If so, {@link #released} will follow. */
  public final boolean isKept() {
    return state == State.KEPT;
  }

  final boolean sharesKeyWith(Send other) {
    return Position.keyStart(position) == Position.keyStart(other.position);
  }

  /** It is out of its outbox. Returns whether it is owed an answer. */
  final boolean leave(State next) {
    boolean wasKept = isKept();
    state = next;
    doubts = next == State.UNWRITTEN ? 0 : doubts;
    if (wasKept) {
      released();
    }
    return !wasKept;
  }

  final void reject(String reason) {
    rejected = true;
    failed(reason);
  }

  protected abstract void saved();

  /** The later sends of its sub-key that the core holds are failed next, in order. */
  protected abstract void failed(String reason);

  /** Whether its owner may yet resend it after a failure, so that its fate is worth learning. */
  protected boolean mayBeResent() {
    return false;
  }

  /** The core no longer {@linkplain #isKept keeps} it. */
  protected void released() {}
}
