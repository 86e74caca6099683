package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.PageReader;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lane.Pages;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Sends one slice to its worker, under a {@link SliceLease} and through a {@link SendWindow}. A
 * sender lasts for one grant, and only moves down this table.
 *
 * <pre>
 * ACTIVE    ──revoke──▶  REVOKING   the leader wants the slice back
 * ACTIVE,
 * REVOKING  ──onReturn─▶ RETURNED   the worker has given it back
 * any       ──replace──▶ REPLACED   its successors are proposed, or its group is dropped
 * </pre>
 *
 * <p>A slice changes hands only once it {@link #isVacant}, so a live worker keeps it until its
 * calls have ended or timed out.
 */
class SliceSender {
  /** A day. More makes no difference to any decision, and sums of it cannot overflow. */
  private static final long MAX_WORK_NANOS = 86_400 * Clock.SECOND;

  /** A worker that has had pages for this long, and has reported no progress, has stalled. */
  static final long STALLED_NANOS = 2 * Limits.PROGRESS_NANOS;

  private enum State {
    ACTIVE,

    /** The worker is still leased the slice, and sent pages, until it returns it. */
    REVOKING,

    RETURNED,
    REPLACED
  }

  /**
   * Turns the reslice that ends a sender into a command that does more, and hears of its commit.
   */
  record Amendment(Function<Command.Reslice, Command> command, Runnable committed) {}

  private final LeaderContext leader;
  private final Subscription subscription;
  private final Slice slice;
  private final long createdAt;
  private final SliceLease lease;
  private final SendWindow window;
  private final ShareEstimate share;
  private final BacklogState backlog = new BacklogState();

  private State state = State.ACTIVE;

  /** The slices that are to replace this one, without their offsets. Empty until it is revoked. */
  private List<Slice> successors = List.of();

  private Optional<Amendment> amendment = Optional.empty();
  private Optional<Request.Return.Overtaken> overtaken = Optional.empty();
  private Member member;

  /** The connection on which the worker was last told of the slice. */
  private ReplyTarget connection;

  /** How many messages the worker had yet to consume at {@link #queuedAt}, by estimate. */
  private double queuedMessages;

  private long queuedAt;
  private long splitAgainAt;

  SliceSender(
      LeaderContext leader,
      Subscription subscription,
      Slice slice,
      double share,
      boolean inherited) {
    this.leader = leader;
    this.subscription = subscription;
    this.slice = slice;
    this.createdAt = leader.nanos();
    this.lease = new SliceLease(inherited && slice.worker() != 0, createdAt);
    this.window = new SendWindow(slice.offset());
    this.share = new ShareEstimate(share);
  }

  final Subscription subscription() {
    return subscription;
  }

  final long grant() {
    return slice.grant();
  }

  final Range range() {
    return slice.range();
  }

  /** 0 if the slice has no worker. */
  final long worker() {
    return slice.worker();
  }

  final long ageNanos() {
    return leader.nanos() - createdAt;
  }

  final SendWindow window() {
    return window;
  }

  final ShareEstimate share() {
    return share;
  }

  final BacklogState backlog() {
    return backlog;
  }

  /** Null if the slice has no worker, or this node has not heard from it lately. */
  final Member member() {
    if (member == null || member.isDiscarded()) {
      member = worker() == 0 ? null : subscription.members().member(worker());
    }
    return member;
  }

  /** Whether it sends dead letters, and not the lane's messages. */
  boolean isReplay() {
    return false;
  }

  /** The offset of the oldest unhandled message, as the worker numbers them. */
  long nextOffset() {
    return window.handled();
  }

  final FailureHistory.Head head() {
    return new FailureHistory.Head(range(), isReplay(), nextOffset());
  }

  // Transitions.

  final boolean isActive() {
    return state == State.ACTIVE;
  }

  final boolean isReplaced() {
    return state == State.REPLACED;
  }

  /** Chooses the slices that are to replace this one, and asks the worker to return it. */
  final void revoke(List<Slice> next) {
    check(successors.isEmpty() && !isReplaced(), "a slice is revoked once");
    check(range().isTiledBy(next.stream().map(Slice::range).toList()), "successors tile a slice");
    successors = next;
    state = isActive() ? State.REVOKING : state;
    sendRevoke();
  }

  final void onReturn(Request.Return returned) {
    check(!isReplaced(), "a replaced slice has no more progress");
    onProgress(returned.handled(), 0, 0);
    overtaken =
        returned
            .overtaken()
            .filter(it -> range().contains(it.position()) && it.offset() <= lane().end());
    state = State.RETURNED;
    lease.onReturned();
  }

  final void replace() {
    state = State.REPLACED;
  }

  final List<Slice> successors() {
    return successors;
  }

  final void amend(Amendment value) {
    check(!isReplaced(), "a reslice is amended before it is proposed");
    amendment = Optional.of(value);
  }

  final Optional<Amendment> amendment() {
    return amendment;
  }

  /** Where a successor over this part of the range starts. */
  final long handledIn(Range part) {
    return overtaken
        .filter(it -> !part.contains(it.position()))
        .map(it -> Math.max(window.handled(), it.offset()))
        .orElse(window.handled());
  }

  /** The reslice that ends this sender, changed so as to pass over its oldest unhandled message. */
  Command skipping(Command.Reslice reslice) {
    long next = window.handled() + 1;
    List<Slice> slices =
        reslice.slices().stream()
            .map(it -> new Slice(0, it.range(), Math.max(it.offset(), next), it.worker()))
            .toList();
    return new Command.Reslice(reslice.lane(), reslice.group(), reslice.grants(), slices);
  }

  // The lease.

  final void checkWorker() {
    lease.checkWorker(member(), leader.nanos());
  }

  /** Whether no worker that has not failed can be handling the slice. */
  final boolean isVacant() {
    return lease.hasExpired();
  }

  /** Whether its worker has stopped taking work, or has gone. */
  final boolean isAbandoned() {
    Member holder = member();
    return (holder != null && !holder.status().taking())
        || (isVacant() && (holder == null || !holder.isLive(leader.nanos())));
  }

  /** Returns the timestamp that the worker must be sent as its lease, or 0 if none is new. */
  final long renewLease() {
    return announce() ? lease.renew(member().heardBy(leader.proposals().confirmedAt())) : 0;
  }

  final boolean awaitsFirstLease() {
    return !lease.wasSent() && announce();
  }

  final void sendRevoke() {
    if (member() != null && state != State.RETURNED) {
      member().connection().send(new Reply.Revoke(grant()));
    }
  }

  /**
   * Sends the assignment, once on each connection. Returns false if the worker cannot be sent to.
   */
  final boolean announce() {
    Member holder = member();
    long now = leader.nanos();
    if (holder == null || state.compareTo(State.REVOKING) > 0 || !holder.isConnected(now)) {
      return false;
    } else if (connection != holder.connection()) {
      connection = holder.connection();
      connection.send(assignment());
      lease.onNewConnection();
      window.onNewConnection(now);
      backlog.onAnnounced(now);
      setQueued(unconsumedMessages());
    }
    return true;
  }

  Reply.Assign assignment() {
    return assignment(lane().id(), subscription.parkedIn(range()));
  }

  final Reply.Assign assignment(long lane, List<SubKey> parked) {
    return new Reply.Assign(
        grant(),
        subscription.group().id(),
        lane,
        range(),
        nextOffset(),
        subscription.failures().attemptsAt(head()),
        subscription.failures().aloneBelow(head()),
        parked);
  }

  // Pages.

  void onProgress(long handled, long consumed, long received) {
    if (Math.max(handled, Math.max(consumed, received)) <= lane().end()) {
      backlog.onReported();
      window.onProgress(handled, consumed, received, leader.nanos());
      setQueued(unconsumedMessages());
    }
  }

  /**
   * Sends what is in memory, as far as credit allows; a {@code BacklogReader} sends the rest. It
   * does not wait for a read to end, since by then the next page may have left memory too.
   */
  void pump() {
    long limit = subscription.limit();
    backlog.setOnDisk(false);
    if (!subscription.maySend() || !announce() || !member().status().taking()) {
      return;
    }
    window.credit().setLimit(member().status().creditBytes());
    while (window.scanned() < limit && subscription.reader().isInMemory(lane(), window.scanned())) {
      if (!hasRoom()) {
        return;
      }
      sendFromMemory(limit);
    }
    backlog.setOnDisk(window.scanned() < limit);
    if (backlog.isOnDisk()) {
      window.credit().onWaitingToRead(leader.nanos());
    }
    if (backlog.isOnDisk() || subscription.isLimitAwaited()) {
      sendSkipped();
    }
    if (subscription.isLimitAwaited()
        && window.sent() == limit
        && window.handled() < limit
        && !window.wasReportAsked(limit)) {
      send(Page.empty(lane().id(), limit, limit));
    }
  }

  /**
   * Most entries hold nothing for most of a lane's slices, and finding that out allocates nothing.
   */
  private void sendFromMemory(long limit) {
    PageReader reader = subscription.reader();
    long from = window.scanned();
    long first = reader.firstInRange(lane(), range(), from, limit);
    if (first > from) {
      share.count(0, first - from);
      window.skipTo(first);
      return;
    }
    var request =
        new PageRequest(
            lane().id(),
            List.of(range()),
            window.sent(),
            limit,
            subscription.sinceMillis(),
            pageBytes());
    Pages pages = reader.fromMemory(lane(), request, from);
    share.count(pages.messages(), pages.to() - from);
    if (pages.messages() > 0) {
      setQueued(queuedNow() + pages.messages());
      send(pages.first());
    } else {
      window.skipTo(pages.to());
    }
  }

  /** Tells the worker of offsets that held nothing for it, so that its progress can pass them. */
  private void sendSkipped() {
    if (window.scanned() > window.sent() && announce()) {
      send(Page.empty(lane().id(), window.sent(), window.scanned()));
    }
  }

  final void sendSkippedIfIdle() {
    if (window.consumed() == window.sent() && isSilentFor(STALLED_NANOS)) {
      sendSkipped();
    }
  }

  private void send(Page page) {
    check(subscription.isReleased(), "a lane is sent only after its parents");
    boolean urgent = subscription.isLimitAwaited() && page.to() == subscription.limit();
    if (urgent) {
      window.onReportAsked(page.to());
    }
    connection.send(new Reply.Deliver(grant(), page, urgent));
    window.onSent(page.to(), page.items().length, leader.nanos());
  }

  /** Prepares to resend what the worker has long been without, and returns whether there is any. */
  final boolean rewindIfOverdue() {
    boolean overdue = !backlog.isBeingRead() && window.rewindIfOverdue(leader.nanos());
    if (overdue) {
      setQueued(unconsumedMessages());
    }
    return overdue;
  }

  /** A page is sent while any credit is left, so its size bounds the overrun. */
  final int pageBytes() {
    Credit credit = window.credit();
    return Math.clamp(
        Math.min(credit.limitBytes() / 2, credit.windowBytes(leader.nanos())),
        1,
        PageRequest.PAGE_BYTES);
  }

  final boolean hasRoom() {
    return window.credit().hasRoom(leader.nanos()) && connection.isWritable();
  }

  // Reads from disk.

  final boolean needsDisk() {
    return backlog.isOnDisk() && isActive() && window.sent() < subscription.limit();
  }

  /** Whether it has had no room, and its worker has consumed nothing, for this long. */
  final boolean isBlockedFor(long nanos) {
    return !hasRoom() && !backlog.isBeingRead() && isSilentFor(nanos);
  }

  /** A read up to an offset has begun. Its pages count against credit at an estimated size. */
  final void onReadBegun(long to, double bytesPerOffset) {
    long offsets = to - window.sent();
    backlog.onReadBegun();
    setQueued(queuedNow() + offsets * share.value());
    window.onSent(to, (int) (offsets * bytesPerOffset), leader.nanos());
  }

  /** A read has ended, perhaps short of what was asked. */
  final void onReadEnded(PageRequest asked, long reached, int bytes) {
    backlog.onReadEnded(reached - asked.from(), bytes);
    window.onRead(asked.from(), leader.nanos());
    if (reached > asked.from()) {
      window.credit().correct(asked.limit(), reached, bytes);
    }
    if (reached < Math.min(window.sent(), asked.limit())) {
      window.rewindTo(reached, leader.nanos());
      setQueued(unconsumedMessages());
    }
  }

  // Load.

  /**
   * How long a typical worker would take over what this one has yet to consume. A worker that keeps
   * up seldom reports, so between reports it is taken to work at that speed, until it has stalled.
   */
  long workNanos() {
    double unsent = (lane().end() - window.scanned()) * share.value();
    return isSilentFor(STALLED_NANOS)
        ? nanosFor(unsent + unconsumedMessages())
        : nanosFor(unsent + queuedNow());
  }

  private double queuedNow() {
    long cost = subscription.members().costNanos();
    return Math.max(
        0, queuedMessages - (cost == 0 ? 0 : (double) (leader.nanos() - queuedAt) / cost));
  }

  private void setQueued(double messages) {
    queuedMessages = messages;
    queuedAt = leader.nanos();
  }

  private double unconsumedMessages() {
    return (window.sent() - window.consumed()) * share.value();
  }

  private long nanosFor(double messages) {
    return (long) Math.min(MAX_WORK_NANOS, messages * subscription.members().costNanos());
  }

  private boolean isSilentFor(long nanos) {
    return window.nanosSinceConsumed(leader.nanos()) > nanos;
  }

  /** To move a slice with a straggler would take long, or repeat the messages that overtook it. */
  final boolean hasStraggler() {
    return window.hasStraggler(leader.nanos());
  }

  final boolean maySplit() {
    return isActive() && !hasStraggler() && leader.nanos() >= splitAgainAt;
  }

  final void splitNoSoonerThan(long nanos) {
    splitAgainAt = nanos;
  }

  /** Whether it will never have anything more to send. */
  final boolean isDone() {
    return lane().isSealed() && window.handled() == lane().end() && !isReplay();
  }

  private Lane lane() {
    return subscription.lane();
  }
}
