package dev.braid.client.core.producer;

import dev.braid.client.core.Link;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A producer's unanswered sends to one lane, numbered densely. It exists only while it has some.
 *
 * <p>After any trouble it goes back to its first send and starts a new round, with that send alone
 * in flight until the lane answers: a lane that is down is probed, not flooded.
 *
 * <p>Sends that are in doubt at their deadline fail, but are <i>kept</i> under their numbers, and
 * tried until the lane settles them. Nothing else can tell a resend whether it would be a second
 * copy. Later sends wait until then, since their floor would overwrite the lane's answer.
 */
final class Outbox {
  private static final int WINDOW_BYTES = 2 << 20;

  /** Enough for a send to linger, and to be refused. */
  private static final long PROMPT_NANOS = 40 * Clock.MILLISECOND;

  final long lane;
  private final ArrayDeque<Send> flying = new ArrayDeque<>();
  private final ArrayDeque<Send> waiting = new ArrayDeque<>();
  final Window window = new Window();
  private long nextSequence;
  private int lastDigest;
  private long flyingBytes;

  /** The sends with lower numbers have been kept, though some may have been resent since. */
  private long keptBelow;

  /** Where this round is going; null until its first send leaves. */
  Link link;

  /** The relay that its first send tried first, if a copy has since gone by another. */
  Link hedgedFrom;

  int node;
  int round;
  int setbacks;
  int hedges;
  boolean paused;

  /**
   * How many it has asked since its last save. Those that have asked least get the budget first.
   */
  int questions;

  /** When this round began, or last had an answer. */
  long progressAt;

  /** Since when its node has given no answer at all, through any number of rounds. */
  long unansweredSince;

  /** How many relays in a row it has given up. One that reaches its node ends the run. */
  int failedRelays;

  long replaceRelayAt;

  /** The nodes that have denied it since its last save. */
  private Set<Integer> deniedBy = Set.of();

  /** When the relay was last asked about this round's silence, and when it last vouched. */
  long doubtedAt;

  long vouchedAt;

  /** How long the leader says that the next answer took it. */
  long tookNanos;

  String trouble = "no answer";

  Outbox(long lane, long firstSequence) {
    this.lane = lane;
    this.nextSequence = firstSequence;
  }

  int log() {
    return Ids.logOf(lane);
  }

  void add(Send send) {
    send.sequence = nextSequence++;
    lastDigest = Records.digest(lastDigest, send.record, 0, send.record.length);
    send.digest = lastDigest;
    send.doubts = 0;
    send.state = Send.State.QUEUED;
    send.resent |= isHeldUp(); // It will arrive in a burst that is not heat.
    waiting.add(send);
  }

  private boolean isHeldUp() {
    return window.isNarrowed() && (link == null || flying.size() >= window.sends());
  }

  /** Null if there is none. */
  Send first() {
    return flying.isEmpty() ? waiting.peek() : flying.peek();
  }

  /**
   * Whether a send that is older than this may have been written. Numbers are dense, so if the
   * first is known to be unwritten, all are.
   */
  boolean isInDoubtBefore(long millis) {
    Send first = first();
    return first != null && first.doubts > 0 && first.stampMillis < millis;
  }

  /** The next send that the window lets out, now counted as in flight; or null. */
  Send launch() {
    boolean full = flying.size() >= window.sends() || flyingBytes >= WINDOW_BYTES;
    if (waiting.isEmpty()
        || (full && !flying.isEmpty())
        || (hasKept() && waiting.peek().sequence >= keptBelow)) {
      return null;
    }
    Send send = waiting.poll();
    flying.add(send);
    flyingBytes += send.record.length;
    return send;
  }

  /** The send in flight ahead of the one that was launched last; or null. */
  Send aheadOfLast() {
    Iterator<Send> backwards = flying.descendingIterator();
    backwards.next();
    return backwards.hasNext() ? backwards.next() : null;
  }

  /** Whether the appends that the lane has saved below {@code next} are this outbox's own. */
  boolean matches(long next, int digest) {
    Send first = first();
    if (first == null || next <= first.sequence) {
      return true;
    }
    Send last = next - 1 == first.sequence ? first : find(next - 1);
    return last != null && last.digest == digest;
  }

  /** Null if it has no send of that number. */
  Send find(long sequence) {
    for (ArrayDeque<Send> queue : List.of(flying, waiting)) {
      for (Send send : queue) {
        if (send.sequence >= sequence) {
          return send.sequence == sequence ? send : null;
        }
      }
    }
    return null;
  }

  /** Completes the sends numbered below {@code next}. */
  void saveBelow(long next) {
    while (first() != null && first().sequence < next) {
      Send send = flying.isEmpty() ? waiting.poll() : flying.poll();
      flyingBytes = flying.isEmpty() ? 0 : flyingBytes - send.record.length;
      if (send.leave(Send.State.SAVED)) {
        send.saved();
      }
      setbacks = 0;
      deniedBy = Set.of();
    }
  }

  /** Sizes the window by the first send's round trip, which is ending. */
  void measure(long now, RoundTrips trips) {
    Send send = first();
    long trip = Math.max(0, now - send.sentAt - tookNanos);
    tookNanos = 0;
    if (send.doubts == 1) {
      trips.onTrip(now, trip);
    }
    window.onSaved(now, send.sentAt, trips.queuedNanos(trip), flying.size(), waiting.size());
  }

  /** One attempt at this send is known not to have been written. */
  void acquit(long sequence) {
    Send send = find(sequence);
    if (send != null && send.doubts > 0) {
      send.doubts--;
    }
  }

  /** The node closed the connection before reading any of this round. */
  void acquitRound() {
    flying.forEach(send -> send.doubts = Math.max(0, send.doubts - 1));
  }

  /** Returns how many nodes have. */
  int onDenied(int node) {
    deniedBy = new HashSet<>(deniedBy);
    deniedBy.add(node);
    return deniedBy.size();
  }

  /** If its sends have lost no time here, their next lane is to count them as heat. */
  void refreshIfPrompt(long now) {
    if (round == 0 && now - progressAt < PROMPT_NANOS) {
      flying.forEach(send -> send.resent = false);
    }
  }

  void rewind(boolean probe) {
    while (!flying.isEmpty()) {
      waiting.addFirst(flying.pollLast());
    }
    flyingBytes = 0;
    if (probe) {
      window.restart();
    }
    link = null;
    round++;
  }

  /** Empties it, and returns what it held in order. */
  List<Send> drain() {
    rewind(false);
    List<Send> sends = List.copyOf(waiting);
    waiting.clear();
    return sends;
  }

  /** The lane has ended without any of its sends. Returns those that are owed an answer. */
  List<Send> drainUnwritten() {
    List<Send> owed = new ArrayList<>(drain());
    owed.removeIf(send -> !send.leave(Send.State.UNWRITTEN));
    return owed;
  }

  private Stream<Send> sends() {
    return Stream.concat(flying.stream(), waiting.stream());
  }

  private boolean hasKept() {
    return first() != null && first().sequence < keptBelow;
  }

  private Stream<Send> kept() {
    return sends().takeWhile(send -> send.sequence < keptBelow);
  }

  /** Kept sends may have been resent in any order, so any of them may be due, or the next after. */
  boolean isExpired(long now) {
    if (!hasKept()) {
      return first() != null && now >= first().deadlineNanos;
    }
    return Stream.concat(kept(), sends().filter(send -> send.sequence >= keptBelow).limit(1))
        .anyMatch(send -> !send.isKept() && now >= send.deadlineNanos);
  }

  /** Numbers are dense, so none is written that follows one which is known not to be. */
  private List<Send> inDoubt() {
    return sends().takeWhile(send -> send.doubts > 0).toList();
  }

  /** Fails every send, and keeps those in doubt if one of them may be resent. */
  void expire(String reason) {
    List<Send> doubted = inDoubt();
    if (doubted.stream().noneMatch(Send::mayBeResent)) {
      fail(reason);
      return;
    }
    List<Send> owed = sends().filter(send -> !send.isKept()).toList();
    while (flying.size() + waiting.size() > doubted.size()) {
      flyingBytes -= waiting.isEmpty() ? flying.peekLast().record.length : 0;
      (waiting.isEmpty() ? flying : waiting).pollLast().leave(Send.State.UNWRITTEN);
    }
    doubted.forEach(send -> send.state = Send.State.KEPT);
    keptBelow = nextSequence;
    owed.forEach(send -> send.failed(reason));
  }

  /** Whether it keeps sends of which none will be resent. */
  boolean keepsInVain() {
    return hasKept() && kept().allMatch(send -> send.isKept() && !send.mayBeResent());
  }

  /**
   * Drops the kept sends, unless one is owed an answer. It is all or none, or one could be stored
   * after a gap.
   */
  boolean forgetKept() {
    if (!hasKept() || !kept().allMatch(Send::isKept)) {
      return false;
    }
    rewind(true);
    while (hasKept()) {
      waiting.poll().leave(Send.State.FORGOTTEN);
    }
    return true;
  }

  /** Fails every send, for a reason that a resend would meet again. */
  void reject(String reason) {
    sends().forEach(send -> send.rejected = true);
    fail(reason);
  }

  /**
   * Fails every send, since a later one must not be stored after a gap. The floor of the producer's
   * next append to this lane voids their numbers.
   */
  void fail(String reason) {
    int doubted = inDoubt().size();
    List<Send> owed = new ArrayList<>();
    for (Send send : drain()) {
      if (send.leave(doubted-- > 0 ? Send.State.FORGOTTEN : Send.State.UNWRITTEN)) {
        owed.add(send);
      }
    }
    owed.forEach(send -> send.failed(reason));
  }
}
