package dev.braid.client.core.worker;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The slices that a worker holds. Its loop leaves pages and leases here, and whoever runs the
 * handler begins and ends calls, from any thread. The {@link Scheduler} decides what is in each.
 *
 * <p>A slice is returned only when none of its messages is in a call, unless that call has timed
 * out. So while a worker is alive, no other is given a sub-key that it is handling.
 */
public final class Inbox {
  private static final int MAX_CREDIT_BYTES = 1 << 20;
  private static final int MAX_COPIER_CREDIT_BYTES = 8 << 20;

  /** Longer than a connection can hold a frame without breaking. */
  private static final long REMEMBER_NANOS = 20 * 60 * Clock.SECOND;

  private record Returned(Request.Return request, long at) {}

  /** Sends a request to a node, from any thread. */
  interface Reports {
    void send(int node, Request request);
  }

  private final Clock clock;
  private final Suspensions suspensions;
  private final HandlerLimits limits;
  private final Reports reports;
  private final HandlerTimer timer;
  private final Scheduler scheduler;
  private final PageAdmission admission;
  private final CallOutcomes outcomes = new CallOutcomes();
  private final Map<Long, HeldSlice> slices = new LinkedHashMap<>();
  private final Overlaps.Index overlaps = new Overlaps.Index();

  /**
   * The grants that it has given back. None is taken up again, since its return may still be on its
   * way to a later leader.
   */
  private final Map<Long, Returned> returned = new LinkedHashMap<>();

  private long leaseNanos = Limits.LEASE_NANOS;
  private int creditBytes;
  private boolean closed;
  private boolean copies;

  /** When it was last asked to begin a call, as it is at every tick unless its asker hangs. */
  private long askedAt;

  private long slowReplyAt;

  /** When a suspension was last noticed. A lease with an older stamp may have run out in it. */
  private long resumedAt = Long.MIN_VALUE;

  Inbox(Clock clock, HandlerLimits limits, Reports reports) {
    this.clock = clock;
    this.suspensions = new Suspensions(clock);
    this.limits = limits;
    this.reports = reports;
    this.timer = new HandlerTimer(limits);
    this.scheduler = new Scheduler(limits, timer);
    this.admission = new PageAdmission(scheduler, slices.values());
    shareBuffer();
  }

  /**
   * Begins a call, whose leases hold at this moment; or returns null if none can begin yet. The
   * caller must end it with {@link #succeed}, {@link #fail} or {@link #cancel}.
   */
  public synchronized HandlerCall begin() {
    askedAt = clock.nanos();
    discountSuspension(askedAt);
    return scheduler.begin(askedAt, outcomes.isAllFailing());
  }

  /** In place of {@link #begin}, and before the worker starts. */
  public synchronized PageInbox takeWholePages() {
    copies = true;
    return new PageInbox(this, slices.values(), scheduler, it -> returnOrReport(it, clock.nanos()));
  }

  /** No call begins in this last part of a lease. Before the worker starts. */
  public synchronized void shortenLeasesBy(long nanos) {
    leaseNanos -= nanos;
  }

  /** Whether {@link #begin} is worth calling. */
  public synchronized boolean mayBegin() {
    return scheduler.mayBegin();
  }

  /**
   * The caller has sent a call's messages elsewhere, and will not ask for them again. If it times
   * out they are let go, since {@link #heldBytes} then stops counting them.
   */
  public synchronized void onCopied(HandlerCall call) {
    call.isCopied = true;
  }

  /** Whether a call that has waited for a thread may still be made. */
  public synchronized boolean isLeased(HandlerCall call) {
    long now = clock.nanos();
    discountSuspension(now);
    return call.isLeased(now);
  }

  /** The same, just before it is made. Its wait is no part of its timeout. */
  public synchronized boolean start(HandlerCall call) {
    boolean may = isLeased(call) && !call.hasStoppingSlice();
    if (may) {
      countTimeoutFrom(call, clock.nanos());
    }
    return may;
  }

  /** For a call that may be made as late as this. */
  public synchronized void countTimeoutFrom(HandlerCall call, long nanos) {
    call.timesOutAt = Math.max(call.timesOutAt, scheduler.timeoutFrom(nanos));
  }

  /** Its leaders' clocks ran on while this machine was suspended. */
  private void discountSuspension(long now) {
    long millis = suspensions.takeMillis(now);
    if (millis > 0) {
      resumedAt = clock.nanos();
      long lostNanos = Math.min(TimeUnit.MILLISECONDS.toNanos(millis), Limits.LEASE_NANOS);
      slices.values().forEach(slice -> slice.leaseUntil -= lostNanos);
    }
  }

  /** The handler has returned. Says whether another call may be able to begin. */
  public synchronized boolean succeed(HandlerCall call) {
    long now = clock.nanos();
    outcomes.onSucceeded(now);
    scheduler.onHandled(call, now);
    return afterCall(call, now);
  }

  /** The handler has thrown. Says whether another call may be able to begin. */
  public boolean fail(HandlerCall call, Throwable error) {
    if (error instanceof HandlerEndedException ended) {
      onHandlerEnded(call, ended);
      return false;
    }
    return fail(call, HandlerErrors.describe(error), HandlerErrors.blamesMessage(error));
  }

  private synchronized void onHandlerEnded(HandlerCall call, HandlerEndedException ended) {
    if (ended.isCallAtFault && call.state != HandlerCall.State.TIMED_OUT) {
      call.messages.forEach(message -> message.rejections = 0);
      abandon(call, ended.getMessage());
    }
    closed = true;
    stopAll();
    cancel(call);
  }

  private synchronized boolean fail(HandlerCall call, String error, boolean rejected) {
    long now = clock.nanos();
    if (call.size() == 1 && call.state != HandlerCall.State.TIMED_OUT) {
      Pending message = call.messages.get(0);
      message.rejections = rejected ? message.rejections + 1 : 0;
      outcomes.onFailedAlone(message, now);
      if (message.attempt > 1) { // Most failures end with the first retry.
        reportFailure(message, error);
      }
    }
    scheduler.onFailed(call, now);
    return afterCall(call, now);
  }

  /** A batch does not say which message hung. The next worker calls them one at a time. */
  private void abandon(HandlerCall call, String error) {
    long now = clock.nanos();
    if (call.size() == 1) {
      Pending message = call.messages.get(0);
      outcomes.onFailedAlone(message, now);
      reportFailure(message, error);
      message.attempt++;
    }
    scheduler.abandon(call, now);
  }

  /** The leader hears only of a message that holds up its slice. */
  private void reportFailure(Pending message, String error) {
    if (message == message.slice.unfinished.first()) {
      message.slice.outputs.report(message.toFailed(error), reports);
    }
  }

  /** The handler was not called. */
  public synchronized void cancel(HandlerCall call) {
    long now = clock.nanos();
    scheduler.onCancelled(call, now);
    afterCall(call, now);
  }

  private boolean afterCall(HandlerCall call, long now) {
    for (int i = 0; i < call.size(); i++) {
      returnOrReport(call.messages.get(i).slice, now);
    }
    scheduler.recycle(call);
    return scheduler.mayBegin();
  }

  private void returnOrReport(HeldSlice slice, long now) {
    slice.traced.onHandledBelow(slice.handled(), clock);
    slice.leaveLongQueues(now);
    slice.outputs.send(reports, now);
    if (slice.isReadyToReturn(now)) {
      giveBack(slice, now);
    } else if (slice.state() != HeldSlice.State.RETURNED && slice.isWorthReporting(creditBytes)) {
      reports.send(slice.node, slice.report());
    }
  }

  synchronized void assign(int node, Reply.Assign assign) {
    if (returned.containsKey(assign.grant()) || (closed && !slices.containsKey(assign.grant()))) {
      giveUp(node, new Request.Return(assign.grant(), 0));
      return;
    }
    HeldSlice slice = slices.get(assign.grant());
    if (slice == null) {
      slice = new HeldSlice(assign, limits, clock.nanos());
      overlaps.add(slice);
      slices.put(slice.grant, slice);
    } else if (!slice.isOf(assign)) {
      // A log that has gone back has used the grant again, so the slice's offsets must not reach
      // it.
      giveUp(node, new Request.Return(assign.grant(), 0));
      slice.outputs.abandon();
      advance(slice, HeldSlice.State.STOPPING);
      return;
    }
    slice.node = node;
    slice.onAssigned();
    slice.copiedTo = copies ? slice.handled() : slice.copiedTo;
    scheduler.offer(slice, clock.nanos());
    shareBuffer();
    reports.send(node, slice.report());
    slice.outputs.resend(reports, clock.nanos());
  }

  synchronized void lease(int node, Reply.Lease lease) {
    discountSuspension(clock.nanos());
    long until = lease.stampNanos() > resumedAt ? lease.stampNanos() + leaseNanos : 0;
    Set<Long> surges = Set.copyOf(lease.surges());
    for (int i = 0; i < lease.grants().size(); i++) {
      long grant = lease.grants().get(i);
      HeldSlice slice = slices.get(grant);
      if (slice == null) {
        giveUp(node, new Request.Return(grant, 0));
      } else {
        slice.leaseUntil = Math.max(slice.leaseUntil, until);
        slice.leasedAt = clock.nanos();
        slice.messagesPerSecond = lease.rates().get(i);
        scheduler.setSurge(slice, surges.contains(grant));
        scheduler.offer(slice, slice.leasedAt);
        if (slice.node != node) {
          slice.node = node; // A deposed leader's assignment came after its successor's.
          reports.send(node, slice.report());
        }
      }
    }
  }

  synchronized void deliver(Reply.Deliver deliver) {
    HeldSlice slice = slices.get(deliver.grant());
    long now = clock.nanos();
    if (slice == null || !admission.admit(slice, deliver.page(), now, this::evict)) {
      return;
    }
    long before = slice.bytes();
    try {
      slice.add(deliver.page(), now);
    } catch (MalformedException damaged) {
      return; // Its leader sends it again.
    }
    scheduler.charge(slice.bytes() - before);
    slice.traced.ask(deliver.traced());
    if (deliver.urgent()) {
      slice.reportOnReaching(deliver.page().to());
    }
    scheduler.offer(slice, now);
    returnOrReport(slice, now);
  }

  synchronized void onOutputsTaken(Reply.OutputsTaken answer) {
    HeldSlice slice = slices.get(answer.grant());
    if (slice != null) {
      long now = clock.nanos();
      slice.outputs.onAnswer(answer, reports, now);
      scheduler.offer(slice, now);
      returnOrReport(slice, now);
    }
  }

  private void evict(HeldSlice slice) {
    advance(slice, HeldSlice.State.STOPPING);
  }

  /** Each slice has an equal share: half for its pages, and half for its unfinished messages. */
  private void shareBuffer() {
    int half = Math.max(1, admission.shareBytes() / 2);
    creditBytes = Math.min(half, copies ? MAX_COPIER_CREDIT_BYTES : MAX_CREDIT_BYTES);
    scheduler.limitSlicesTo(half);
  }

  synchronized void revoke(int node, long grant) {
    HeldSlice slice = slices.get(grant);
    if (slice == null) {
      giveUp(node, new Request.Return(grant, 0));
    } else {
      long now = clock.nanos();
      slice.node = node;
      slice.onRecalled(now);
      scheduler.offer(slice, now);
      returnOrReport(slice, now);
    }
  }

  /** Returns every slice, once the messages that it has begun are handled. From any thread. */
  public synchronized void revokeAll() {
    List.copyOf(slices.values()).forEach(slice -> advance(slice, HeldSlice.State.DRAINING));
  }

  /** Begins no more calls. */
  public synchronized void stopAll() {
    List.copyOf(slices.values()).forEach(slice -> advance(slice, HeldSlice.State.STOPPING));
  }

  /** Takes no more slices. From any thread, so that it holds as soon as a handler asks for it. */
  public synchronized void close() {
    closed = true;
    revokeAll();
  }

  private void advance(HeldSlice slice, HeldSlice.State state) {
    long now = clock.nanos();
    slice.advanceTo(state, now);
    scheduler.offer(slice, now);
    returnOrReport(slice, now);
  }

  private void giveBack(HeldSlice slice, long now) {
    slice.advanceTo(HeldSlice.State.RETURNED, now);
    slices.remove(slice.grant);
    overlaps.remove(slice);
    scheduler.forget(slice);
    shareBuffer();
    giveUp(slice.node, slice.toReturn());
  }

  private void giveUp(int node, Request.Return request) {
    returned.putIfAbsent(request.grant(), new Returned(request, clock.nanos()));
    reports.send(node, returned.get(request.grant()).request());
  }

  /** Leases may be queued behind it, so their absence says nothing yet. */
  synchronized void onSlowReply() {
    slowReplyAt = clock.nanos();
  }

  /**
   * Reports what is unreported, and lets go of slices that no leader has leased for a long time.
   */
  synchronized void tidy() {
    long now = clock.nanos();
    Iterator<Returned> oldest = returned.values().iterator();
    while (oldest.hasNext() && now - oldest.next().at() > REMEMBER_NANOS) {
      oldest.remove();
    }
    scheduler.tick(now, call -> abandon(call, Failure.TIMEOUT));
    for (HeldSlice slice : List.copyOf(slices.values())) {
      if (now - Math.max(slice.leasedAt, slowReplyAt) > 3 * Limits.LEASE_NANOS) {
        slice.advanceTo(HeldSlice.State.DRAINING, now);
      }
      // A drain needs calls, and there may never be room for another.
      if (slice.hasDrainedFor(isStuck() ? 0 : limits.timeoutNanos(), now)) {
        slice.advanceTo(HeldSlice.State.STOPPING, now);
      }
      slice.outputs.send(reports, now);
      scheduler.offer(slice, now);
      if (slice.isReadyToReturn(now)) {
        giveBack(slice, now);
      } else if (slice.hasUnreportedProgress()) {
        reports.send(slice.node, slice.report());
      }
    }
    admission.tick(now, this::evict, slice -> reports.send(slice.node, slice.askAgain()));
  }

  synchronized int size() {
    return slices.size();
  }

  synchronized boolean holdsFrom(int node) {
    return slices.values().stream().anyMatch(slice -> slice.node == node);
  }

  /** The nodes from which it holds slices. */
  synchronized Set<Integer> leaders() {
    return slices.values().stream().map(slice -> slice.node).collect(Collectors.toSet());
  }

  /** The logs of the slices that have had no lease for at least this long. */
  synchronized Set<Integer> logsUnleasedFor(long nanos) {
    long now = clock.nanos();
    return slices.values().stream()
        .filter(slice -> now - slice.leasedAt >= nanos)
        .map(slice -> Ids.logOf(slice.grant))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  synchronized boolean hasCallIn(int log) {
    return slices.values().stream().anyMatch(it -> it.inCalls > 0 && Ids.logOf(it.grant) == log);
  }

  /** The grants that are in calls, and have had no lease for at least this long. */
  synchronized List<Long> callsUnleasedFor(long nanos) {
    long now = clock.nanos();
    return slices.values().stream()
        .filter(slice -> slice.inCalls > 0 && now - slice.leasedAt >= nanos)
        .map(slice -> slice.grant)
        .toList();
  }

  Set<Integer> logs() {
    return logsUnleasedFor(Long.MIN_VALUE);
  }

  /** See {@link Request.Status}. A lease may be on its way to a slice that has just come. */
  public synchronized int oldestGroup() {
    long now = clock.nanos();
    return slices.values().stream()
        .filter(slice -> slice.inCalls > 0 || now - slice.leasedAt < Limits.LEASE_NANOS)
        .mapToInt(HeldSlice::group)
        .min()
        .orElse(0);
  }

  synchronized Utilisation.Reading read() {
    return Utilisation.Reading.of(
        slices.values(), timer.busyNanos(clock.nanos()), scheduler.surgeNanos());
  }

  synchronized int creditBytes() {
    return creditBytes;
  }

  /** The size of the pages and messages that it holds. */
  public synchronized long heldBytes() {
    return scheduler.heldBytes();
  }

  /** The size of the outputs that it holds besides. */
  public synchronized long outputBytes() {
    return slices.values().stream().mapToLong(it -> it.outputs.bytes()).sum();
  }

  synchronized long costNanos() {
    return timer.costNanos();
  }

  synchronized HandlerHealth health() {
    return outcomes.health(clock.nanos());
  }

  /** Whether calls that have timed out take all its room, or the thread that begins calls. */
  synchronized boolean isStuck() {
    int timedOut = scheduler.timedOutCalls();
    return timedOut == limits.concurrency()
        || (timedOut > 0 && clock.nanos() - askedAt >= limits.timeoutNanos());
  }
}
