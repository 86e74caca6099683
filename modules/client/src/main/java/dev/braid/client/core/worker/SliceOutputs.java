package dev.braid.client.core.worker;

import dev.braid.protocol.Backoff;
import dev.braid.protocol.Limits;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Output;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Request.Return.Overtaken;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The outputs of one slice's handled messages, until its log has committed them. Guarded by its
 * {@link Inbox}.
 *
 * <p>Only {@link Request.Outputs} takes the slice's progress past a message that has any. Every
 * other report stops at {@link #limit}, so whoever has the slice next handles that message again.
 */
final class SliceOutputs {
  private static final int REQUEST_BYTES = 256 << 10;
  private static final int OBJECT_BYTES = 128;
  private static final Backoff UNANSWERED = new Backoff(500 * Clock.MILLISECOND, 3);
  private static final Backoff REFUSED = new Backoff(20 * Clock.MILLISECOND, 6);
  private static final long NONE = -1;

  private final HeldSlice slice;

  /** By their inputs' offsets. Those of an overtaker wait for the messages before it. */
  private final TreeMap<Long, List<Output>> held = new TreeMap<>();

  private long bytes;
  private long committedTo;
  private long sentTo = NONE;
  private long firstSentAt;
  private long resendAt;
  private int sends;
  private boolean isAbandoned;

  /** It would count as progress up to its message. Null if none waits. */
  private Request.Failed failure;

  SliceOutputs(HeldSlice slice) {
    this.slice = slice;
  }

  void onHandled(Pending message) {
    if (!message.outputs.isEmpty()) {
      held.put(message.offset(), message.outputs);
      bytes += heapBytes(message.outputs);
    }
  }

  private static long heapBytes(List<Output> outputs) {
    return bytesOf(outputs) + (long) OBJECT_BYTES * outputs.size();
  }

  private static int bytesOf(List<Output> outputs) {
    int sum = 0;
    for (int i = 0; i < outputs.size(); i++) {
      sum += outputs.get(i).bytes();
    }
    return sum;
  }

  long bytes() {
    return bytes;
  }

  /** As much of this progress as may be reported. */
  long limit(long offset) {
    return isAbandoned ? 0 : held.isEmpty() ? offset : Math.min(offset, held.firstKey());
  }

  List<Overtaken> limit(List<Overtaken> chain) {
    return chain.stream().map(it -> new Overtaken(it.position(), limit(it.offset()))).toList();
  }

  /** Whether they take so much room, and their log can free some. */
  boolean fill(long roomBytes) {
    return bytes >= roomBytes && areDue();
  }

  /** Whether any wait only for their log. */
  private boolean areDue() {
    return !held.isEmpty() && !isAbandoned && held.firstKey() < slice.handled();
  }

  /** A slice that is leaving waits for its log to take them, unless that has no room. */
  boolean areAwaited(long now) {
    return areDue() && !areOverdue(now);
  }

  private boolean areOverdue(long now) {
    return sentTo != NONE && now - firstSentAt > Limits.LEASE_NANOS;
  }

  /** Sends a request, if one is due. */
  void send(Inbox.Reports reports, long now) {
    if (!areDue() || slice.state() == HeldSlice.State.RETURNED) {
      return;
    } else if (slice.state() == HeldSlice.State.DRAINING && areOverdue(now)) {
      slice.advanceTo(HeldSlice.State.STOPPING, now); // More calls would be in vain.
    }
    if (sentTo == NONE || now >= resendAt) {
      firstSentAt = sentTo == NONE ? now : firstSentAt;
      resendAt = now + UNANSWERED.nanos(sends++);
      reports.send(slice.node, nextRequest());
    }
  }

  private Request.Outputs nextRequest() {
    List<Output> outputs = new ArrayList<>();
    int size = 0;
    sentTo = slice.handled();
    for (Map.Entry<Long, List<Output>> each : held.headMap(sentTo).entrySet()) {
      size += bytesOf(each.getValue());
      int count = outputs.size() + each.getValue().size();
      if (!outputs.isEmpty() && (size > REQUEST_BYTES || count > Limits.LIST_ITEMS)) {
        sentTo = each.getKey();
        break;
      }
      outputs.addAll(each.getValue());
    }
    return new Request.Outputs(slice.grant, sentTo, slice.pages.held(), outputs);
  }

  void onAnswer(Reply.OutputsTaken answer, Inbox.Reports reports, long now) {
    if (answer.problem().isPresent()) {
      resendAt = now + REFUSED.nanos(sends);
    } else if (answer.to() > committedTo) {
      committedTo = answer.to();
      while (!held.isEmpty() && held.firstKey() < committedTo) {
        bytes -= heapBytes(held.pollFirstEntry().getValue());
      }
      sentTo = NONE;
      sends = 0;
      if (failure != null) {
        report(failure, reports);
      }
      if (!areDue() && slice.handled() > committedTo) {
        reports.send(slice.node, slice.report());
      }
    }
  }

  /** At once, or when the outputs before its message are committed. */
  void report(Request.Failed failed, Inbox.Reports reports) {
    long offset = failed.failure().offset();
    failure = limit(offset) < offset ? failed : null;
    if (failure == null && offset >= slice.handled()) {
      reports.send(slice.node, failed);
    }
  }

  /** Its leader or its connection may be new. */
  void resend(Inbox.Reports reports, long now) {
    resendAt = now;
    send(reports, now);
  }

  /** Whether a leader whose slice is at this offset has all that was committed. */
  boolean areKnownAt(long offset) {
    return offset >= committedTo;
  }

  /** The log may have gone back, so no report may take it past outputs that it has lost. */
  void abandon() {
    isAbandoned = committedTo > 0;
  }
}
