package dev.braid.client.core.producer;

import dev.braid.client.core.Link;
import dev.braid.protocol.control.AimdWindow;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Records;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A producer's unanswered sends to one lane, numbered densely. It exists only while it has some.
 *
 * <p>After any failure it retransmits from its first send (go-back-N) in a new round, with that
 * send alone in flight until the lane answers: a lane that is down is probed, not flooded.
 */
final class Outbox {
  private static final int WINDOW_BYTES = 2 << 20;

  final long lane;
  final LogRoute route;

  /** The sends are a linked list. Those before {@link #firstWaiting} are in flight. */
  private Send first;

  private Send firstWaiting;
  private Send last;
  private int flying;
  private int waiting;

  /** Null while it is fully open. Most outboxes hold one send, and never need one. */
  private Window window;

  private long nextSequence;
  private int lastDigest;
  private long flyingBytes;

  /** Where this round is going; null until its first send leaves. */
  Link link;

  int node;
  int round;
  int setbacks;
  int hedges;
  boolean paused;

  /** Whether its waiting sends are in a {@link Linger}, which will release them. */
  boolean lingering;

  /** When this round began, or last had an answer. */
  long progressAt;

  /** Since when its node has given no answer at all, through any number of rounds. */
  long unansweredSince;

  long replaceRelayAt;

  /** The nodes that have denied it since its last save. */
  private Set<Integer> deniedBy = Set.of();

  /**
   * When the relay was last asked about this round's silence, and when it last reported the leader
   * reachable.
   */
  long doubtedAt;

  long vouchedAt;

  /** How long the leader says that the next answer took it. */
  long tookNanos;

  String trouble = "no answer";

  Outbox(long lane, LogRoute route, long firstSequence) {
    this.route = route;
    this.lane = lane;
    this.nextSequence = firstSequence;
  }

  int log() {
    return Ids.logOf(lane);
  }

  void add(Send send) {
    send.sequence = nextSequence++;
    lastDigest = Records.chain(lastDigest, send.fingerprint);
    send.digest = lastDigest;
    send.doubts = 0;
    send.resent = false;
    if (last == null) {
      first = send;
    } else {
      last.nextInOutbox = send;
    }
    last = send;
    firstWaiting = waiting++ == 0 ? send : firstWaiting;
  }

  private boolean isWindowFull() {
    int most = window == null ? Window.MAX_SENDS : window.sends();
    return flying > 0 && (flying >= most || flyingBytes >= WINDOW_BYTES);
  }

  private Window window() {
    window = window == null ? new Window() : window;
    return window;
  }

  /** With nothing in flight no answer is due, so no timeout may run. */
  void clearRoute() {
    link = null;
    node = Ids.NO_NODE;
  }

  boolean isRelayed() {
    return link != null && link.node() != node;
  }

  boolean hasSendsInFlight() {
    return flying > 0;
  }

  /** Null if there is none. */
  Send first() {
    return first;
  }

  /** Null if there is none. */
  Send last() {
    return last;
  }

  /**
   * Whether a send that is older than this may have been written. Numbers are dense, so if the
   * first is known to be unwritten, all are.
   */
  boolean isInDoubtBefore(long millis) {
    return first != null && first.doubts > 0 && first.stampMillis < millis;
  }

  /** The next send that the window lets out, now counted as in flight; or null. */
  Send nextToSend() {
    if (waiting == 0 || isWindowFull()) {
      return null;
    }
    Send send = firstWaiting;
    firstWaiting = send.nextInOutbox;
    waiting--;
    flying++;
    flyingBytes += send.recordLength;
    return send;
  }

  /** Whether the appends that the lane has saved below {@code next} are this outbox's own. */
  boolean matches(long next, int digest) {
    if (first == null || next <= first.sequence) {
      return true;
    }
    Send saved = find(next - 1);
    return saved != null && saved.digest == digest;
  }

  /** Null if it has no send of that number. */
  Send find(long sequence) {
    Send send = first;
    while (send != null && send.sequence < sequence) {
      send = send.nextInOutbox;
    }
    return send != null && send.sequence == sequence ? send : null;
  }

  /** Completes the sends numbered below {@code next}. */
  void saveBelow(long next) {
    while (first != null && first.sequence < next) {
      removeFirst().saved();
      setbacks = 0;
      hedges = 0;
      deniedBy = Set.of();
    }
  }

  private Send removeFirst() {
    Send send = first;
    first = send.nextInOutbox;
    last = first == null ? null : last;
    send.nextInOutbox = null;
    if (flying > 0) {
      flying--;
      flyingBytes -= send.recordLength;
    } else {
      waiting--;
      firstWaiting = first;
    }
    return send;
  }

  /** Sizes the window by the first send's round trip, which is ending. */
  void measure(long now, RttEstimator trips) {
    Send send = first();
    long trip = Math.max(0, now - send.sentAt - tookNanos);
    tookNanos = 0;
    if (send.doubts == 1) {
      trips.onTrip(now, trip, isRelayed());
    }
    long queuedNanos = trips.queuedNanos(trip, isRelayed());
    if (window != null || queuedNanos >= AimdWindow.TARGET_NANOS) {
      window().onSaved(now, send.sentAt, send.recordLength, queuedNanos, flying, waiting);
    }
  }

  /** One attempt at this send is known not to have been written. */
  void markNotWritten(long sequence) {
    Send send = find(sequence);
    if (send != null && send.doubts > 0) {
      send.doubts--;
    }
  }

  /** The node closed the connection before reading any of this round. */
  void markRoundNotWritten() {
    for (Send send = first; send != firstWaiting; send = send.nextInOutbox) {
      send.doubts = Math.max(0, send.doubts - 1);
    }
  }

  /** Returns how many nodes have. */
  int onDenied(int node) {
    deniedBy = new HashSet<>(deniedBy);
    deniedBy.add(node);
    return deniedBy.size();
  }

  void rewind(boolean probe) {
    window().restartFrom(probe ? 1 : flying);
    firstWaiting = first;
    waiting += flying;
    flying = 0;
    flyingBytes = 0;
    link = null;
    round++;
  }

  /** Empties it, and returns what it held in order. */
  List<Send> drain() {
    rewind(false);
    List<Send> sends = new ArrayList<>(waiting);
    while (first != null) {
      sends.add(removeFirst());
    }
    return sends;
  }

  /**
   * Fails every send, since a later one must not be stored after a gap. The floor of the producer's
   * next append to this lane voids their numbers.
   */
  void fail(String reason) {
    for (Send send : drain()) {
      send.failed(reason);
    }
  }
}
