package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.PageReader;
import dev.braid.broker.storage.PageRequest;
import dev.braid.broker.storage.Pages;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.List;

/**
 * The sending of one slice to its worker, under credit and a lease.
 *
 * <p>A slice changes hands only once it is vacant: its worker has returned it, or has been silent
 * for a whole lease. So a live worker keeps it until its calls have ended or timed out. Leases
 * answer only statuses that came while this node was known to lead, and a new leader waits out a
 * whole lease; so a deposed leader cannot keep a second worker going.
 */
sealed class SliceSender permits ReplaySender, HeldSender {
  /** A day. More makes no difference to any decision, and sums of it cannot overflow. */
  private static final long MOST_WORK_NANOS = 86_400 * Clock.SECOND;

  private static final long ANNOUNCE_NANOS = 20 * Clock.MILLISECOND;

  /** A message that others have overtaken is stuck once it has held up progress for this long. */
  private static final long STRAGGLER_NANOS = 500 * Clock.MILLISECOND;

  /** How long it may have pages and consume nothing. */
  static final long STUCK_NANOS = 100 * Clock.MILLISECOND;

  final long grant;
  final Range range;
  final long worker;
  private final LeaderContext context;
  final GroupLane groupLane;
  protected final SliceOwner delivery;
  final long createdAt;
  final long firstOffset;
  final Credit credit = new Credit();

  final ShareEstimate share;
  final ReportCheck reports;
  final SliceLease lease;
  private final Handover handover = new Handover();
  private final Revocation revocation = new Revocation();
  final ResendTimer resendTimer = new ResendTimer();
  final Steps steps;

  /** The highest offset that has been proposed as its progress. */
  private long committed;

  Remainder remainder = Remainder.UNKNOWN;
  final SerialWork serial = new SerialWork();

  /** Null for a plain reslice. */
  Amendment amendment;

  long cutAgainAt;

  /** Its {@link SharedScan} has gone on without it, and will not wait for it before this offset. */
  long apartUntil;

  /**
   * When its shared scan last waited for a slice to draw level, which says nothing of anyone's
   * pace.
   */
  long waitedAt;

  private Client client;

  // handled <= consumed <= sent, and received <= sent: see Request.Progress.
  protected long handled;
  private long consumed;
  private long received;
  private long sent;

  /**
   * If above {@link #sent}, the offsets between hold nothing in its range. That is not worth a
   * packet.
   */
  private long emptyTo;

  private long urgedAt = -1;
  private long handledAt;
  private long consumedAt;
  private long announcedAt;
  private boolean knownToWorker;

  /** Whether its next page was last found to be only on disk. */
  private boolean behind;

  /** How many of its pages the {@link BacklogReader} has asked for, and has yet to hear of. */
  private int reads;

  SliceSender(
      LeaderContext context,
      GroupLane groupLane,
      SliceOwner delivery,
      Slice slice,
      double share,
      boolean inherited) {
    this.context = context;
    this.groupLane = groupLane;
    this.delivery = delivery;
    this.grant = slice.grant();
    this.range = slice.range();
    this.worker = slice.worker();
    this.share = new ShareEstimate(share);
    this.createdAt = context.nanos();
    this.firstOffset = slice.offset();
    this.handled = firstOffset;
    this.committed = handled;
    this.consumed = handled;
    this.reports = new ReportCheck(groupLane.lane, inherited);
    this.steps = new Steps(context, groupLane, this::pump);
    this.lease =
        new SliceLease(groupLane.members().lateness, inherited && worker != 0, context.nanos());
  }

  /** Null if it has no worker, or that worker is not known here. */
  Member member() {
    return groupLane.members().member(worker);
  }

  Traffic traffic() {
    return groupLane.trafficIn(range);
  }

  boolean isActive() {
    return handover.isActive();
  }

  boolean isReplaced() {
    return handover.isReplaced();
  }

  List<Slice> successors() {
    return handover.successors();
  }

  /** Everything below this offset is done with. */
  long handled() {
    return handled;
  }

  /** Everything below this offset has been taken up by the handler, or waits for its sub-key. */
  long consumed() {
    return consumed;
  }

  /** Whether there is progress that has not been proposed. The caller proposes it. */
  boolean takeProgress() {
    boolean any = handled > committed;
    committed = handled;
    return any;
  }

  /** Chooses its successors, and asks its worker for it. */
  void recall(List<Slice> next) {
    handover.recall(next);
    revoke();
  }

  /** Leaves it with its worker after all, unless that has returned it or it is to be amended. */
  void cancelRecall() {
    if (handover.isRecalling() && amendment == null && client != null) {
      handover.cancelRecall();
      assignTo(client);
    }
  }

  void onReplaced() {
    handover.onReplaced();
  }

  /** At each tick. A worker that is still heard from may be in a call, whatever its lease says. */
  void watchWorker() {
    // A live group's slice is replaced only once all that it was sent has been handled.
    lease.watch(isReplaced() && groupLane.cursor() != null ? null : member(), context.nanos());
  }

  boolean isVacant() {
    return lease.hasEnded();
  }

  /** Whether its worker has stopped taking work, or gone, or is not believed. */
  boolean isAbandoned() {
    Member member = member();
    return reports.hasFailed()
        || (member != null && !member.status().taking())
        || (isVacant() && (member == null || !member.isLive(context.nanos())));
  }

  /** How long one worker would take over what it has yet to consume. */
  long workNanos() {
    long from = consumed == sent ? scanned() : consumed;
    return (long)
        Math.min(
            MOST_WORK_NANOS,
            (groupLane.lane.end() - from) * share.value() * groupLane.members().costNanos());
  }

  /**
   * Whether a slow or failing message holds its progress back while others go on. To move it then
   * would take long, or repeat those others.
   */
  boolean hasStraggler() {
    return handled < consumed && context.nanos() - handledAt > STRAGGLER_NANOS;
  }

  /**
   * Tells the worker of the slice, if its present connection has not been told. False if it cannot
   * be.
   */
  boolean announce() {
    Member member = member();
    if (member == null
        || (!isActive() && !handover.isRecalling())
        || !member.isConnected(context.nanos())) {
      return false;
    } else if (client != member.client()) {
      assignTo(member.client());
      received = handled;
      lease.onNewConnection();
      knownToWorker = false;
      announcedAt = context.nanos();
      rewindTo(handled);
    }
    return true;
  }

  private void assignTo(Client connection) {
    client = connection;
    client.send(assignment());
    revocation.onAssigned();
  }

  Reply.Assign assignment() {
    return new Reply.Assign(
        grant,
        groupLane.group.id(),
        groupLane.lane.id(),
        range,
        handled,
        delivery.attemptsOf(this),
        delivery.aloneBelow(this),
        groupLane.parkedIn(range),
        HistoryStamps.before(groupLane.lane.history(), handled),
        groupLane.attempts.within(range, handled),
        delivery.mayLeave());
  }

  /** The offset of its oldest unhandled message, as its worker numbers them. */
  long nextOffset() {
    return handled;
  }

  Place place() {
    return new Place(range, this instanceof ReplaySender, nextOffset());
  }

  /** The reslice that ends it, changed so as to pass over that message. */
  Command skipping(Command.Reslice reslice) {
    return reslice.notBelow(handled + 1);
  }

  /**
   * Extends the lease, and returns the stamp that the worker must be sent; or 0 if there is no
   * newer one.
   */
  long renew(long confirmedAt) {
    return announce() ? lease.renew(member(), confirmedAt) : 0;
  }

  boolean awaitsFirstLease() {
    return !lease.isSent() && announce();
  }

  void revoke() {
    Member member = member();
    if (member != null && !handover.isReturned()) {
      revocation.send(member.client(), grant, context.nanos());
    }
  }

  void onProgress(Request.Progress progress) {
    reports.onStamp(progress.held());
    serial.onProgress(progress);
    groupLane.concurrency = Math.max(1, progress.concurrency());
    onProgress(progress.handled(), progress.consumed(), progress.received());
  }

  void onProgress(long nowHandled, long nowConsumed, long nowReceived) {
    reports.onOffset(Math.max(nowHandled, Math.max(nowConsumed, nowReceived)));
    if (reports.hasFailed()) {
      return;
    }
    knownToWorker = true;
    handledAt = nowHandled > handled || handled == consumed ? context.nanos() : handledAt;
    handled = Math.max(handled, nowHandled);
    consumedAt = nowConsumed > consumed ? context.nanos() : consumedAt;
    consumed = Math.max(consumed, Math.max(handled, nowConsumed));
    if (nowReceived > received) {
      received = nowReceived;
      resendTimer.onArrived(context.nanos());
    }
    sent = Math.max(sent, Math.max(consumed, received));
    credit.onProgress(consumed, received, context.nanos());
  }

  void onReturn(Request.Return returned) {
    reports.onStamp(returned.held());
    remainder = Remainder.of(returned, range, reports);
    onProgress(returned.handled(), 0, 0);
    if (assignment().lane() != Delivery.REPLAYED) { // A replay has offsets of its own.
      groupLane.attempts.onReturn(
          range, returned.failed(), groupLane.cursor(), groupLane.lane.end());
    }
    handover.onReturned();
    lease.onReturn();
  }

  /** At each tick. Sends again whatever the worker has asked for, or has long been without. */
  void chase() {
    if (client != null && client.isReceiving()) {
      resendTimer.restart(context.nanos());
    } else if (received < sent && reads == 0 && resendTimer.isAskedFor()) {
      rewindTo(received);
    } else if (received < sent && reads == 0 && resendTimer.expire(context.nanos())) {
      context.mark("group.resent");
      delivery.onPagesLost();
      rewindTo(received);
    }
  }

  private void rewindTo(long offset) {
    sent = Math.max(offset, Math.max(consumed, received));
    emptyTo = 0;
    resendTimer.onResent(context.nanos());
    credit.repayBeyond(sent);
    urgedAt = -1;
  }

  /** Sends what is in memory, as far as credit allows. What is on disk is sent as a backlog. */
  void pump() {
    behind = false;
    if (!delivery.maySend()
        || !announce()
        || !isBelieved()
        || !member().status().taking()
        || delivery.isHeldBack(this)) {
      return;
    }
    long limit = delivery.limit();
    credit.setLimit(member().status().creditBytes());
    if (groupLane.lostWorkers.isSuspect(place())) {
      steps.nextBelow(limit, sent, place(), member()).ifPresent(this::deliver);
      return;
    }
    PageReader reader = groupLane.reader;
    while (scanned() < limit && reader.isInMemory(groupLane.lane, scanned())) {
      if (!hasRoom()) {
        return;
      }
      var request =
          new PageRequest(
              groupLane.lane.id(),
              List.of(range),
              sent,
              limit,
              groupLane.sinceMillis,
              credit.pageBytes(context.nanos()));
      Pages pages = reader.fromMemory(groupLane.lane, request, scanned());
      share.count(pages.messages(), pages.to() - scanned());
      if (pages.messages() > 0) {
        deliver(pages.first());
      } else {
        emptyTo = pages.to();
      }
    }
    behind = scanned() < limit;
    if (behind) {
      credit.onWaitingToRead(context.nanos());
    }
    if (behind || delivery.isWaitedOn()) {
      flush();
    }
    if (delivery.isWaitedOn() && sent == limit && handled < limit && urgedAt != limit) {
      deliver(new Page(groupLane.lane.id(), limit, limit, new byte[0]));
    }
  }

  /** Asks again for a first report, in case that was lost. */
  private boolean isBelieved() {
    if (reports.awaitsFirst() && isActive() && context.nanos() - announcedAt > STRAGGLER_NANOS) {
      announcedAt = context.nanos();
      assignTo(client);
    }
    return !reports.awaitsFirst() && !reports.hasFailed();
  }

  private long scanned() {
    return Math.max(sent, emptyTo);
  }

  /** Tells the worker of offsets that held nothing for it, so that its progress can pass them. */
  private void flush() {
    // To announce it on a new connection rewinds it.
    if (emptyTo > sent && announce() && emptyTo > sent) {
      deliver(new Page(groupLane.lane.id(), sent, emptyTo, new byte[0]));
    }
  }

  void flushIfIdle() {
    if (consumed == sent && context.nanos() - consumedAt > STUCK_NANOS) {
      flush();
    }
  }

  private void deliver(Page page) {
    boolean urgent = steps.isAt(page) || (delivery.isWaitedOn() && page.to() == delivery.limit());
    urgedAt = urgent ? page.to() : urgedAt;
    client.send(
        new Reply.Deliver(
            grant, groupLane.lane.stamped(page), urgent, groupLane.traces.onSent(range, page)));
    count(page.to(), page.items().length);
  }

  private void count(long to, int bytes) {
    if (to > sent) {
      if (received == sent) {
        resendTimer.restart(context.nanos());
      }
      consumedAt = consumed == sent ? context.nanos() : consumedAt;
      sent = to;
      reports.onSent(to);
      lease.onSent(to);
      credit.spend(to, bytes, context.nanos());
    }
  }

  /** The offset up to which it has been sent pages, or pages have been asked for. */
  long sent() {
    return sent;
  }

  boolean needsDisk() {
    return behind && isActive() && sent < delivery.limit();
  }

  boolean hasRoom() {
    return credit.hasRoom(context.nanos()) && client.isWritable();
  }

  boolean hasStoodFor(long nanos) {
    return !hasRoom() && reads == 0 && context.nanos() - consumedAt > nanos;
  }

  /** Whether its worker is about to say that it knows of it, which is worth a short wait. */
  boolean isBeingAnnounced() {
    return !knownToWorker && context.nanos() - announcedAt < ANNOUNCE_NANOS;
  }

  boolean isKnownToWorker() {
    return knownToWorker;
  }

  /** Its pages up to an offset have been asked for. They count at a guess until they are read. */
  void onAsked(long to, double bytesEach) {
    reads++;
    count(to, (int) ((to - sent) * bytesEach));
  }

  /** A read has ended, perhaps short of what was asked. */
  void onRead(PageRequest asked, long reached, int bytes) {
    reads--;
    consumedAt = consumed >= asked.from() ? context.nanos() : consumedAt;
    resendTimer.restart(context.nanos());
    if (reached > asked.from()) {
      share.onRead(bytes, reached - asked.from());
      credit.correct(asked.limit(), reached, bytes);
    }
    if (reached < Math.min(sent, asked.limit())) {
      rewindTo(reached);
    }
  }
}
