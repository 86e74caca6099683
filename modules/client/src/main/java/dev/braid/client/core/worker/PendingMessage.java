package dev.braid.client.core.worker;

import static dev.braid.protocol.Invariant.check;

import dev.braid.api.Delivery;
import java.util.List;

/** A message that has been read from its page, and has yet to be handled. */
final class PendingMessage {
  /** The objects of a decoded message, and of each of its headers, beyond their encoded size. */
  private static final int OBJECT_BYTES = 384;

  private static final int HEADER_OBJECT_BYTES = 96;

  final HeldSlice slice;

  /** The size of its record, which counts towards credit. */
  final int bytes;

  /** Its size in memory, which counts towards the buffer. */
  final int heapBytes;

  Delivery delivery;

  /** Negative until it is needed: see {@link UnfinishedMessages}. */
  long position = -1;

  /** Its neighbours by offset, among its slice's unfinished messages. */
  PendingMessage earlier;

  PendingMessage later;

  /** Its neighbours among the unfinished messages with its sub-key. */
  PendingMessage predecessor;

  PendingMessage successor;

  /** The messages of the call that it is in, or null. */
  List<PendingMessage> call;

  /** The largest call that it may be in, once a call with it has failed; until then 0. */
  int batchLimit;

  /** When it may be tried again, once it has failed alone. */
  long retryAt;

  /**
   * How many calls have failed on it alone under this grant, and how many of those {@link
   * CallOutcomes} counts.
   */
  int failures;

  int countedFailures;

  /** How many calls had begun when it last failed. */
  long callsAtFailure;

  PendingMessage(HeldSlice slice, Delivery delivery, int bytes) {
    this.slice = slice;
    this.delivery = delivery;
    this.bytes = bytes;
    this.heapBytes =
        bytes + OBJECT_BYTES + HEADER_OBJECT_BYTES * delivery.message().headers().size();
  }

  boolean isBlocked() {
    return predecessor != null;
  }

  void join(List<PendingMessage> messages) {
    check(
        call == null && (predecessor == null || predecessor.call == messages),
        "a sub-key is in one call at a time");
    call = messages;
    messages.add(this);
  }
}
