package dev.braid.broker.intake;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.load.Meter;
import java.util.ArrayDeque;
import org.agrona.collections.LongHashSet;

/** What one lane has in the log's queue, and the appends that are waiting to join it. */
final class LaneQueue<T> {
  static final long NEVER = Long.MAX_VALUE;

  final long laneId;
  final ArrayDeque<T> held = new ArrayDeque<>();

  /** Whatever these producers send next must wait too, to stay in sequence. */
  final LongHashSet heldProducers = new LongHashSet();

  long heldAt;

  /** Since when another key than the first has waited behind it; {@link #NEVER} if none has. */
  long mateHeldAt = NEVER;

  long messages;
  long bytes;

  /** While any is deferred, so is all that follows, to stay in sequence. */
  long deferred;

  // As they were when the latest run of appends began.
  Lane lane;
  Meter meter;
  boolean closing;

  LaneQueue(long laneId) {
    this.laneId = laneId;
  }

  /** Both are negative for appends that leave. */
  void count(int moreMessages, int moreBytes, boolean areDeferred) {
    messages += moreMessages;
    bytes += moreBytes;
    deferred += areDeferred ? moreMessages : 0;
    check(
        deferred >= 0 && deferred <= messages,
        "only what is queued is deferred",
        deferred,
        messages);
    check(
        messages > 0 ? bytes > 0 : bytes == 0,
        "a queue's bytes are those of its appends",
        bytes,
        messages);
  }
}
