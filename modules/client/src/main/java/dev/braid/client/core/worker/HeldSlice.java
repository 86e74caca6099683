package dev.braid.client.core.worker;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.FailedAttempts;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A slice that a worker holds. Guarded by its {@link Inbox}. */
final class HeldSlice {
  /** A leader protects a lane's keys from each other by its progress, so that must be fresh. */
  private static final long SHARED_REPORT_NANOS = Clock.MILLISECOND;

  private static final long ONE_KEY_REPORT_NANOS = 10 * Clock.MILLISECOND;
  private static final int REPORT_BYTES = 64 << 10;

  /** With this much in hand it is reading a backlog, and the leader need only keep it supplied. */
  private static final int BACKLOG_BYTES = 128 << 10;

  /** A drain finishes a queue that takes no longer than this, or than two calls. */
  private static final long SHORT_QUEUE_NANOS = 100 * Clock.MILLISECOND;

  /** A slice only ever moves down this list, unless its leader cancels a recall. */
  enum State {
    ACTIVE,

    /**
     * It is to be returned. It reads no more messages, but finishes those that it has read, so that
     * its progress has no gaps and the next worker repeats nothing. But see {@link
     * #leaveLongQueues}.
     */
    DRAINING,

    /** It begins no more calls, and is returned when those under way have ended or timed out. */
    STOPPING,

    RETURNED
  }

  final long grant;
  final boolean oneKey;
  final ParkedFilter parked;
  final PageQueue pages;
  final Unfinished unfinished = new Unfinished();
  final SliceOutputs outputs = new SliceOutputs(this);
  final TracedMessages traced = new TracedMessages();

  /** Unfinished messages whose predecessors have been handled, and that have never failed. */
  final ArrayDeque<Pending> unblocked = new ArrayDeque<>();

  final Overlaps overlaps = new Overlaps();

  private final Reply.Assign assign;
  private final HandlerLimits limits;
  private final NavigableMap<Long, FailedAttempts> failed = new TreeMap<>();
  private State state = State.ACTIVE;
  private long drainingSince;

  /** Whether it is draining, and only because its leader has asked for it. */
  private boolean recalled;

  private boolean leavesQueues;
  private long lastCallNanos;
  private long timedOutBelow;

  /** How many of its messages in a row have newly failed, since it began to drain. */
  private int failuresInDrain;

  /** The node that leads its lane, as far as this worker knows. */
  int node;

  volatile long leaseUntil;
  long leasedAt;

  /** As its last lease said. */
  int messagesPerSecond;

  boolean isSurge;

  /** How many of its messages are in calls that have not timed out. */
  int inCalls;

  /**
   * How many of its messages are in calls that are taking far longer than usual, and that began
   * before any drain. Each later one could begin another, for ever.
   */
  int inSlowCalls;

  /** How many of its sub-keys begin with a message that has failed alone. */
  int failingSubKeys;

  /** The size of those messages. */
  long failingBytes;

  /** Whether it is in the {@link Scheduler}'s run queue, and its place in its rank there. */
  boolean queued;

  long pass;

  /** In a {@link PageInbox}: the offsets that follow what is safe, and what is in batches. */
  long copiedTo = Long.MAX_VALUE;

  long gatheredTo;

  /** The leader waits for its progress to reach this offset. */
  private long urgentOffset = Long.MAX_VALUE;

  /** Until then, a page of it that did not fit may come again. */
  private long awaitsRoomUntil;

  private final long grantedAt;
  private boolean backsOffAhead;

  /** Whether its page was dropped for that back-off, and has yet to be asked for. */
  private boolean awaitsBackOff;

  private long unreportedNanos;
  private long unreportedBytes;
  private long unreportedPageBytes;
  private long reportedMark = -1;

  HeldSlice(Reply.Assign assign, HandlerLimits limits, long now) {
    this.limits = limits;
    this.grant = assign.grant();
    this.assign = assign;
    this.parked = new ParkedFilter(assign.parked());
    this.pages = new PageQueue(assign.offset(), assign.held());
    this.oneKey = assign.range().isWithinOneKey();
    this.grantedAt = now;
    this.leasedAt = now;
    this.awaitsRoomUntil = now;
    assign.failed().forEach(it -> failed.put(it.offset(), it));
  }

  boolean isOf(Reply.Assign other) {
    return assign.lane() == other.lane()
        && assign.group() == other.group()
        && assign.range().equals(other.range())
        && outputs.areKnownAt(other.offset());
  }

  /** The failures under earlier grants. */
  int earlierAttemptsAt(long offset) {
    FailedAttempts earlier = failed.isEmpty() ? null : failed.get(offset);
    return Math.max(
        earlier == null ? 0 : earlier.count(), offset == assign.offset() ? assign.attempts() : 0);
  }

  /** Whether its leader granted it knowing that this message holds it up. */
  boolean wasStuckAt(long offset) {
    return offset == assign.offset() && assign.attempts() > 0;
  }

  /** Whether that message has a slice of its own for timing out. Once may be a worker's fault. */
  boolean keepsTimingOutAt(long offset) {
    return assign.attempts() > 1 && wasStuckAt(offset) && isIsolated() && isCalledAlone();
  }

  private List<FailedAttempts> failedAttempts() {
    for (Pending it = unfinished.first(); it != null; it = it.later) {
      if (it.attempt > 1) {
        failed.put(it.offset(), new FailedAttempts(it.offset(), it.position, it.attempt - 1));
      }
    }
    return failed.tailMap(handled()).values().stream().limit(FailedAttempts.MOST).toList();
  }

  State state() {
    return state;
  }

  /** Moves on to a state, unless it is already there or beyond. */
  void advanceTo(State next, long now) {
    recalled = false;
    if (next.compareTo(state) > 0) {
      drainingSince = state == State.ACTIVE ? now : drainingSince;
      state = next;
    }
  }

  void onRecalled(long now) {
    boolean onlyReason = recalled || state == State.ACTIVE;
    advanceTo(State.DRAINING, now);
    recalled = onlyReason;
  }

  /** Its leader has assigned it again, and so no longer asks for it. */
  void onAssigned() {
    if (recalled) {
      recalled = false;
      state = State.ACTIVE;
      failuresInDrain = 0;
    }
  }

  boolean wasActiveAt(long nanos) {
    return state == State.ACTIVE || nanos <= drainingSince;
  }

  boolean hasDrainedFor(long nanos, long now) {
    return state == State.DRAINING && now - drainingSince >= nanos;
  }

  /**
   * Ends a drain that has only a few sub-keys' queues to go, since all else would wait for those.
   * Its leader gives each a slice of its own, so what has overtaken them is not repeated.
   */
  void leaveLongQueues(long now) {
    if (hasDrainedFor(Math.max(SHORT_QUEUE_NANOS, lastCallNanos), now)
        && unfinished.subKeys() <= (isIsolated() ? 1 : assign.mayLeave())
        && queuedNanos() > Math.max(SHORT_QUEUE_NANOS, 2 * lastCallNanos)
        && failingSubKeys == 0
        && !isDrainDeferred(now)) {
      leavesQueues = true;
      advanceTo(State.STOPPING, now);
    }
  }

  /** The work behind its oldest message, which only one call at a time can do. */
  private long queuedNanos() {
    return (unfinished.behindFirst() + limits.batch() - 1) / limits.batch() * lastCallNanos;
  }

  /** One of its messages is in a call that has timed out. */
  void onTimedOut(Pending message, long now) {
    timedOutBelow = Math.max(timedOutBelow, message.offset() + 1);
    advanceTo(State.STOPPING, now);
  }

  /** Whether it has yet to pass a call that timed out, and so must find the message at fault. */
  boolean isCalledAlone() {
    return assign.aloneBelow() > 0 && handled() < assign.aloneBelow();
  }

  Request.Return toReturn() {
    return new Request.Return(
        grant,
        outputs.limit(handled()),
        outputs.limit(unfinished.overtaken(1, pages.consumed())).stream().findFirst(),
        timedOutBelow,
        pages.held(),
        failedAttempts(),
        outputs.limit(
            unfinished.overtaken(leavesQueues ? assign.mayLeave() : 0, pages.consumed())));
  }

  long lane() {
    return assign.lane();
  }

  Range range() {
    return assign.range();
  }

  int group() {
    return assign.group();
  }

  /**
   * A drain waits for no retries: they could overlap for ever, and the slice never be out of a
   * call.
   */
  boolean mayCall(long now) {
    return now < leaseUntil
        && (state == State.ACTIVE || (state == State.DRAINING && failingSubKeys == 0));
  }

  /**
   * But it retries its oldest message while it waits for other calls anyway: if that succeeds, its
   * leader may cancel the recall.
   */
  boolean mayRetryInDrain(Pending message, long now) {
    return recalled && inCalls > 0 && now < leaseUntil && message == unfinished.first();
  }

  /**
   * A slice cannot be returned during a call. So while a slow call holds it here anyway, its other
   * sub-keys go on, and it drains afterwards; unless they fail too, as on a broken worker, or the
   * worker is pausing or closing.
   */
  boolean isDrainDeferred(long now) {
    return recalled && inSlowCalls > 0 && now < leaseUntil && failuresInDrain < 2;
  }

  void onFailed(Pending message) {
    failuresInDrain += state == State.DRAINING && message.failures <= 1 ? 1 : 0;
  }

  /** Whether it has yet to pass a message that failed under an earlier grant. */
  boolean isRetrying() {
    return assign.attempts() > 0 && handled() == assign.offset();
  }

  /**
   * Whether its oldest message has failed twice under this grant, and nothing of it is in a call.
   */
  boolean isBackingOff() {
    return inCalls == 0 && unfinished.first() != null && unfinished.first().failures >= 2;
  }

  /**
   * Takes the back-off of its failing message before the two attempts of this grant, and not
   * between them. Returns whether that is still under way.
   */
  boolean backOffAhead(long now) {
    backsOffAhead = true;
    awaitsBackOff = now - grantedAt < Retries.backOffNanos(assign.attempts());
    return awaitsBackOff;
  }

  /** True once, when that back-off ends. */
  boolean endBackOff(long now) {
    return awaitsBackOff && !backOffAhead(now);
  }

  boolean hasBackedOffAhead() {
    return backsOffAhead && isRetrying();
  }

  boolean isIsolated() {
    return assign.range().width() == 1;
  }

  void awaitRoomUntil(long nanos) {
    awaitsRoomUntil = nanos;
  }

  boolean awaitsRoom(long now) {
    return now < awaitsRoomUntil;
  }

  boolean isReadyToReturn(long now) {
    return state != State.ACTIVE && state != State.RETURNED && !isInUse(now);
  }

  /** A drain does not wait for retries, nor for a lease: the next worker repeats what is left. */
  private boolean isInUse(long now) {
    return inCalls > 0 || (unfinished.first() != null && mayCall(now)) || outputs.areAwaited(now);
  }

  /** Everything below this offset has been handled. */
  long handled() {
    Pending first = unfinished.first();
    return first == null ? Math.min(copiedTo, pages.consumed()) : first.offset();
  }

  long bytes() {
    return pages.bytes() + unfinished.bytes();
  }

  SlicePages gathered(long from, List<Page> taken) {
    return new SlicePages(group(), assign.lane(), assign.range(), from, gatheredTo, taken);
  }

  /** Whether its leader waits for its progress, or for its return; or it has just changed hands. */
  boolean isAwaited() {
    return urgentOffset != Long.MAX_VALUE || state != State.ACTIVE || copiedTo == assign.offset();
  }

  void reportOnReaching(long offset) {
    urgentOffset = offset;
  }

  /** A page counts as it was sent, and one that fills a gap counts for those behind it. */
  void add(Page page, long now) {
    long before = pages.queuedBytes();
    pages.add(parked.apply(page), now);
    unreportedPageBytes += Math.max(page.items().length, pages.queuedBytes() - before);
  }

  void onHandled(int bytes, long workNanos, long callNanos) {
    lastCallNanos = callNanos;
    failuresInDrain = 0;
    unreportedBytes += bytes;
    unreportedNanos += workNanos;
  }

  boolean isWorthReporting(int creditBytes) {
    long queuedBytes = pages.queuedBytes();
    if (handled() >= urgentOffset
        || unreportedPageBytes >= Limits.UNREPORTED_PAGE_BYTES
        || unreportedBytes >= creditBytes / 2) {
      return true;
    }
    return queuedBytes > BACKLOG_BYTES
        ? unreportedBytes >= queuedBytes / 4
        : unreportedNanos >= (oneKey ? ONE_KEY_REPORT_NANOS : SHARED_REPORT_NANOS)
            || unreportedBytes >= REPORT_BYTES;
  }

  boolean hasUnreportedProgress() {
    return mark() != reportedMark;
  }

  private long mark() {
    return handled() + pages.consumed() + pages.received();
  }

  Request.Progress askAgain() {
    return progress(Request.Progress.SEND_AGAIN, List.of());
  }

  Request.Progress report() {
    unreportedNanos = 0;
    unreportedBytes = 0;
    unreportedPageBytes = 0;
    reportedMark = mark();
    urgentOffset = handled() >= urgentOffset ? Long.MAX_VALUE : urgentOffset;
    return progress(pages.received(), traced.takeAnswers());
  }

  private Request.Progress progress(long received, List<Request.Progress.Traced> answers) {
    int queuedMillis = (int) Math.min(queuedNanos() / Clock.MILLISECOND, Integer.MAX_VALUE);
    return new Request.Progress(
        grant,
        outputs.limit(handled()),
        pages.consumed(),
        received,
        answers,
        pages.held(),
        limits.concurrency(),
        queuedMillis);
  }
}
