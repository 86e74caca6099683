package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.lane.PageReader;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lane.Stretch;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.List;

/**
 * The sending of one slice to its worker, under credit and a lease.
 *
 * <p>A slice changes hands only once it is vacant: its worker has returned it, or its lease has run
 * out. Leases answer only statuses that came while this node was known to lead, and a new leader
 * waits out a whole lease; so a deposed leader cannot keep a second worker going.
 */
final class Flow {
  private static final long RESEND_NANOS = Clock.SECOND;
  private static final long ANNOUNCE_NANOS = 20 * Clock.MILLISECOND;

  // How long it may have pages and handle nothing.
  private static final long PAUSING_NANOS = 60 * Clock.MILLISECOND;
  private static final long STUCK_NANOS = 100 * Clock.MILLISECOND;

  final long grant;
  final Range range;
  final long worker;
  private final Term term;
  final Feed feed;
  final Credit credit = new Credit();

  /** The share of its lane's messages that it is thought to have. */
  double share;

  long handled;

  /** The highest offset that has been proposed as its progress. */
  long committed;

  /** Not null once it is to be replaced by these slices, whose offsets are yet to be known. */
  List<Slice> successors;

  boolean replaced;
  long cutAgainAt;

  /** Its {@link Pack} has gone on without it, and will not wait for it before this offset. */
  long apartUntil;

  /** When its pack last waited for a slice to draw level, which says nothing of anyone's pace. */
  long waitedAt;

  private Client client;
  private long sent;
  private long received;
  private long receivedAt;
  private long urgedAt = -1;
  private long leasedStamp;
  private long leaseUntil;
  private boolean returned;
  private long handledAt;
  private long announcedAt;
  private boolean knownToWorker;

  /** Whether its next page was last found to be only on disk. */
  private boolean behind;

  /** How many of its pages the {@link BacklogReader} has asked for, and has yet to hear of. */
  private int reads;

  /** As its last read from disk found; negative before any. */
  private double bytesPerOffset = -1;

  Flow(Term term, Feed feed, Slice slice, double share, boolean inherited) {
    this.term = term;
    this.feed = feed;
    this.grant = slice.grant();
    this.range = slice.range();
    this.worker = slice.worker();
    this.share = share;
    this.handled = slice.offset();
    this.committed = handled;
    this.leaseUntil = inherited && worker != 0 ? term.nanos() + Limits.LEASE_WAIT_NANOS : 0;
  }

  /** Null if it has no worker, or that worker is not known here. */
  Member member() {
    return feed.team().member(worker);
  }

  boolean isVacant() {
    return returned || term.nanos() >= leaseUntil;
  }

  /** Whether its worker has given it up, or gone. */
  boolean isAbandoned() {
    Member member = member();
    return returned
        || (member != null && !member.status().taking())
        || (isVacant() && (member == null || !member.isLive(term.nanos())));
  }

  /** How long one worker would take over what it has yet to handle. */
  long workNanos() {
    return (long) ((feed.lane.end() - handled) * share * feed.team().costNanos());
  }

  /**
   * Tells the worker of the slice, if its present connection has not been told. False if it cannot
   * be.
   */
  boolean announce() {
    Member member = member();
    if (member == null || successors != null || returned || !member.isLive(term.nanos())) {
      return false;
    } else if (client != member.client()) {
      client = member.client();
      client.send(new Reply.Assign(grant, feed.lane.id(), range, handled));
      received = handled;
      leasedStamp = 0;
      knownToWorker = false;
      announcedAt = term.nanos();
      rewindTo(handled);
    }
    return true;
  }

  /**
   * Extends the lease, and returns the stamp that the worker must be sent; or 0 if there is no
   * newer one.
   */
  long renew() {
    Member.Heard heard = announce() ? member().heardBy(term.proposals().confirmedAt()) : null;
    if (heard == null || heard.status().stampNanos() <= leasedStamp) {
      return 0;
    }
    leasedStamp = heard.status().stampNanos();
    leaseUntil = Math.max(leaseUntil, heard.at() + Limits.LEASE_WAIT_NANOS);
    return leasedStamp;
  }

  boolean awaitsFirstLease() {
    return leasedStamp == 0 && announce();
  }

  void revoke() {
    Member member = member();
    if (member != null && !returned) {
      member.client().send(new Reply.Revoke(grant));
    }
  }

  void onProgress(long nowHandled, long nowReceived) {
    if (Math.max(nowHandled, nowReceived) > feed.lane.end()) {
      return;
    }
    knownToWorker = true;
    handledAt = nowHandled > handled ? term.nanos() : handledAt;
    handled = Math.max(handled, nowHandled);
    if (nowReceived > received) {
      received = nowReceived;
      receivedAt = term.nanos();
    }
    sent = Math.max(sent, Math.max(handled, received));
    credit.repayUpTo(handled);
  }

  void onReturn(long nowHandled) {
    onProgress(nowHandled, 0);
    returned = true;
  }

  /** Sends again whatever the worker has long been without. */
  void chase() {
    if (received < sent && reads == 0 && term.nanos() - receivedAt > RESEND_NANOS) {
      term.mark("group.resent");
      feed.backlog.onPagesLost();
      rewindTo(received);
    }
  }

  private void rewindTo(long offset) {
    sent = Math.max(offset, Math.max(handled, received));
    receivedAt = term.nanos();
    credit.repayBeyond(sent);
    urgedAt = -1;
  }

  /** Sends what is in memory, as far as credit allows. What is on disk is sent as a backlog. */
  void pump() {
    behind = false;
    if (replaced || !feed.maySend() || !announce()) {
      return;
    }
    long limit = feed.limit();
    credit.setLimit(member().status().creditBytes());
    PageReader reader = feed.reader();
    while (sent < limit && reader.isInMemory(feed.lane, sent)) {
      if (reads > 0 || !hasRoom()) {
        return;
      }

      PageRequest request =
          PageRequest.onePage(feed.lane.id(), range, sent, limit, feed.sinceMillis);
      deliver(reader.fromMemory(feed.lane, request).first());
    }
    behind = sent < limit;
    if (feed.isWaitedOn() && sent == limit && handled < limit && urgedAt != limit) {
      deliver(new Page(feed.lane.id(), limit, limit, new byte[0]));
    }
  }

  private void deliver(Page page) {
    boolean urgent = feed.isWaitedOn() && page.to() == feed.limit();
    urgedAt = urgent ? page.to() : urgedAt;
    client.send(new Reply.Deliver(grant, page, urgent));
    count(page.to(), page.items().length);
  }

  private void count(long to, int bytes) {
    if (to > sent) {
      receivedAt = received == sent ? term.nanos() : receivedAt;
      handledAt = handled == sent ? term.nanos() : handledAt;
      sent = to;
      credit.spend(to, bytes);
    }
  }

  /** The offset up to which it has been sent pages, or pages have been asked for. */
  long sent() {
    return sent;
  }

  boolean needsDisk() {
    return behind && successors == null && !returned && !replaced && sent < feed.limit();
  }

  boolean hasRoom() {
    return credit.used() < 1 && client.isWritable();
  }

  boolean isPausing() {
    return hasStoodFor(PAUSING_NANOS);
  }

  boolean isStuck() {
    return hasStoodFor(STUCK_NANOS);
  }

  private boolean hasStoodFor(long nanos) {
    return !hasRoom() && reads == 0 && term.nanos() - handledAt > nanos;
  }

  /** Whether its worker is about to say that it knows of it, which is worth a short wait. */
  boolean isBeingAnnounced() {
    return !knownToWorker && term.nanos() - announcedAt < ANNOUNCE_NANOS;
  }

  boolean isKnownToWorker() {
    return knownToWorker;
  }

  double bytesPerOffset(Stretch stretch) {
    return bytesPerOffset < 0 ? share * stretch.messageBytes() : bytesPerOffset;
  }

  /** Its pages up to an offset have been asked for. They count at a guess until they are read. */
  void onAsked(long to, Stretch stretch) {
    reads++;
    count(to, (int) ((to - sent) * bytesPerOffset(stretch)));
  }

  /** A read has ended, perhaps short of what was asked. */
  void onRead(PageRequest asked, long reached, int bytes) {
    reads--;
    handledAt = handled >= asked.from() ? term.nanos() : handledAt;
    receivedAt = term.nanos();
    if (reached > asked.from()) {
      bytesPerOffset = (double) bytes / (reached - asked.from());
      credit.correct(asked.limit(), reached, bytes);
    }
    if (reached < Math.min(sent, asked.limit())) {
      rewindTo(reached);
    }
  }
}
