package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.PageReader;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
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
  private static final long RETRY_READ_NANOS = 200 * Clock.MILLISECOND;

  /** A backlog of fewer offsets is not worth asking a follower to read. */
  private static final long SHARED_READ_OFFSETS = 2_048;

  /** What even an empty page counts for, so that the number in flight is bounded too. */
  private static final int PAGE_OVERHEAD_BYTES = 256;

  private record Sent(long to, int bytes) {}

  final long grant;
  final Range range;
  final long worker;
  private final Term term;
  final Feed feed;
  private final ArrayDeque<Sent> flying = new ArrayDeque<>();

  /** The share of its lane's messages that it is thought to have. */
  double share;

  long handled;

  /** The highest offset that has been proposed as its progress. */
  long committed;

  /** Not null once it is to be replaced by these slices, whose offsets are yet to be known. */
  List<Slice> successors;

  boolean replaced;
  long cutAgainAt;

  private Client client;
  private long sent;
  private long received;
  private long receivedAt;
  private long flyingBytes;
  private long urgedAt = -1;
  private long leasedStamp;
  private long leaseUntil;
  private boolean returned;
  private boolean reading;
  private boolean pumping;
  private long readAgainAt;
  private long delegatedAt;
  private boolean followersFailed;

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
      rewind();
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
    handled = Math.max(handled, nowHandled);
    if (nowReceived > received) {
      received = nowReceived;
      receivedAt = term.nanos();
    }
    sent = Math.max(sent, Math.max(handled, received));
    while (!flying.isEmpty() && flying.peek().to() <= handled) {
      flyingBytes -= flying.poll().bytes();
    }
  }

  void onReturn(long nowHandled) {
    onProgress(nowHandled, 0);
    returned = true;
  }

  /** Makes up for pages that were lost on their way from a follower. */
  void chase() {
    long now = term.nanos();
    if ((received < sent && now - receivedAt > RESEND_NANOS)
        || (delegatedAt != 0 && now - delegatedAt > RETRY_READ_NANOS)) {
      term.mark("group.resent");
      followersFailed = true;
      rewind();
    }
  }

  private void rewind() {
    sent = Math.max(handled, received);
    receivedAt = term.nanos();
    flying.removeIf(page -> page.to() > sent);
    flyingBytes = flying.stream().mapToLong(Sent::bytes).sum();
    urgedAt = -1;
    reading &= delegatedAt == 0;
    delegatedAt = 0;
  }

  /** Sends what credit allows. */
  void pump() {
    if (pumping || !feed.maySend() || !announce()) {
      return;
    }
    pumping = true;
    long limit = feed.limit();
    int credit = member().status().creditBytes();
    while (sent < limit
        && !reading
        && flyingBytes < credit
        && client.isWritable()
        && term.nanos() >= readAgainAt) {
      read(
          new PageRequest(feed.lane.id(), range, sent, limit, feed.group.settings().startMillis()));
    }
    pumping = false;
    if (feed.isWaitedOn() && sent == limit && handled < limit && urgedAt != limit) {
      deliver(new Page(feed.lane.id(), limit, limit, new byte[0]));
    }
  }

  private void read(PageRequest request) {
    reading = true;
    PageReader reader = feed.reader();
    if (request.limit() - sent >= SHARED_READ_OFFSETS
        && !followersFailed
        && !reader.isInMemory(feed.lane, sent)) {
      List<ReplicaId> followers = term.replica().keepingUp();
      int turn = (int) (Ids.numberOf(grant) % (followers.size() + 1));
      if (turn < followers.size()) {
        delegatedAt = term.nanos();
        term.node()
            .peers()
            .send(
                followers.get(turn).node(),
                new PeerMessage.ReadFor(feed.group, worker, grant, request));
        return;
      }
    }
    reader.read(
        feed.lane,
        request,
        page -> {
          reading = false;
          if (term.isOver() || replaced) {
            return;
          } else if (page.isEmpty()) {
            readAgainAt = term.nanos() + RETRY_READ_NANOS;
          } else if (page.get().from() <= sent && page.get().to() > sent && successors == null) {
            deliver(page.get());
          }
          pump();
        });
  }

  void onWasRead(PeerMessage.WasRead read) {
    if (delegatedAt != 0 && read.from() <= sent) {
      delegatedAt = 0;
      reading = false;
      followersFailed = read.to() == read.from();
      count(Math.min(read.to(), feed.lane.end()), read.bytes());
      pump();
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
      sent = to;
      flying.add(new Sent(to, bytes + PAGE_OVERHEAD_BYTES));
      flyingBytes += bytes + PAGE_OVERHEAD_BYTES;
    }
  }
}
