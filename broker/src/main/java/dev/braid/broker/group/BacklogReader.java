package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lane.Stretch;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The reading from disk of one feed's backlog. Each stretch is read once for a whole {@linkplain
 * Pack pack} of slices, by the {@link StretchReader} of the replica whose turn it is. Several are
 * under way at once, and workers put their pages back in order.
 */
final class BacklogReader {
  /**
   * A slice that is no further behind has only just slipped out of memory. The leader reads for it,
   * and it waits for no backlog.
   */
  private static final long NEARLY_LIVE_MILLIS = 500;

  private static final long FOLLOWER_PATIENCE_NANOS = 250 * Clock.MILLISECOND;
  private static final long SHUN_FOLLOWER_NANOS = 5 * Clock.SECOND;
  private static final long SHUN_SELF_NANOS = 200 * Clock.MILLISECOND;

  private record Read(PeerMessage.ReadFor message, List<Flow> flows, int node, long askedAt) {}

  private final Term term;
  private final Feed feed;
  private final StretchReader stretchReader;
  private final BacklogThrottle throttle;
  private final Map<Long, Read> reads = new LinkedHashMap<>();

  /** When each node that has failed a read may be asked again. */
  private final Map<Integer, Long> shunnedUntil = new HashMap<>();

  BacklogReader(Term term, Feed feed, StretchReader stretchReader, BacklogThrottle throttle) {
    this.term = term;
    this.feed = feed;
    this.stretchReader = stretchReader;
    this.throttle = throttle;
  }

  /** Asks, when its turn comes, for what credit allows. */
  void pump() {
    throttle.askForTurn(this);
  }

  boolean isNearlyLive() {
    return reads.isEmpty() && feed.flows().stream().filter(Flow::needsDisk).noneMatch(this::isOld);
  }

  private boolean isOld(Flow flow) {
    return term.logMillis() - feed.lane.index().millisAt(flow.sent()) > NEARLY_LIVE_MILLIS;
  }

  /** Takes one step, if any can be taken. */
  boolean advance() {
    List<Flow> behind = feed.flows().stream().filter(Flow::needsDisk).toList();
    if (behind.isEmpty()) {
      return false;
    }
    double messageBytes =
        feed.reader().stretchAt(feed.lane, behind.getFirst().sent()).messageBytes();
    List<Pack> packs = Pack.of(behind, messageBytes);
    for (Pack pack : packs) {
      List<Flow> next = pack.hindmost();
      if (next.stream().allMatch(Flow::hasRoom)
          ? next.stream().noneMatch(Flow::isBeingAnnounced)
              && read(next, Math.min(pack.nextLevel(), feed.limit()))
          : pack.part(packs.size(), term.nanos())) {
        return true;
      }
    }
    return false;
  }

  private boolean read(List<Flow> pack, long limit) {
    long from = pack.getFirst().sent();
    Stretch stretch = feed.reader().stretchAt(feed.lane, from);
    int node = stretch.end() > from ? readerOf(stretch, pack) : Ids.NO_NODE;
    if (node == Ids.NO_NODE) {
      return false;
    }
    double densest =
        pack.stream().mapToDouble(flow -> flow.bytesPerOffset(stretch)).max().orElseThrow();
    long offsets = Math.min(stretch.end(), limit) - from;
    long to = from + Math.clamp((long) (PageRequest.PAGE_BYTES / densest), 1, offsets);
    List<Flow> flows =
        pack.stream().sorted(Comparator.comparingLong(flow -> flow.range.start())).toList();
    PeerMessage.ReadFor message = message(flows, from, to);
    flows.forEach(flow -> flow.onAsked(to, stretch));
    reads.put(message.id(), new Read(message, flows, node, term.nanos()));
    throttle.onReadBegun(message.id());
    if (node == term.node().id()) {
      stretchReader.readAndSend(feed.lane, message, this::onWasRead);
    } else {
      term.node().peers().send(node, message);
    }
    return true;
  }

  private PeerMessage.ReadFor message(List<Flow> flows, long from, long to) {
    return new PeerMessage.ReadFor(
        term.node().host().random().nextLong(), // Not a count, which another term would repeat.
        feed.group,
        flows.stream().map(flow -> new PeerMessage.Taker(flow.worker, flow.grant)).toList(),
        new PageRequest(
            feed.lane.id(),
            flows.stream().map(flow -> flow.range).toList(),
            from,
            to,
            feed.group.settings().startMillis(),
            2 * Stretch.BYTES));
  }

  /** A follower's page must not overtake the news of its slice: the worker would drop it. */
  private boolean mayShare(List<Flow> pack) {
    return isOld(pack.getFirst()) && pack.stream().allMatch(Flow::isKnownToWorker);
  }

  /** The same for every pack, so that a later one finds the stretch in that node's page cache. */
  private int readerOf(Stretch stretch, List<Flow> pack) {
    Stream<Integer> followers =
        mayShare(pack) ? term.replica().keepingUp().stream().map(ReplicaId::node) : Stream.empty();
    List<Integer> nodes =
        Stream.concat(Stream.of(term.node().id()), followers)
            .filter(node -> !isShunned(node))
            .toList();
    return nodes.isEmpty() ? Ids.NO_NODE : nodes.get((int) (stretch.number() % nodes.size()));
  }

  private boolean isShunned(int node) {
    return term.nanos() < shunnedUntil.getOrDefault(node, Long.MIN_VALUE);
  }

  void onWasRead(PeerMessage.WasRead answer) {
    Read read = reads.remove(answer.id());
    if (read == null || term.isOver()) {
      return;
    }
    throttle.onReadEnded(answer.id());
    PageRequest request = read.message.request();
    boolean own = read.node == term.node().id();
    // A worker that the leader cannot reach is no reason to stop reading for the others.
    boolean excused = own && answer.to() > request.from();
    if (answer.bytes().contains(PeerMessage.WasRead.NOT_SENT) && !excused) {
      shunnedUntil.put(read.node, term.nanos() + (own ? SHUN_SELF_NANOS : SHUN_FOLLOWER_NANOS));
    }
    for (int i = 0; i < read.flows.size(); i++) {
      int bytes = answer.bytes().get(i);
      long reached = bytes == PeerMessage.WasRead.NOT_SENT ? request.from() : answer.to();
      read.flows.get(i).onRead(request, reached, bytes);
    }
    if (read.flows.stream().anyMatch(flow -> !flow.replaced)) {
      feed.pump();
    }
  }

  /** Gives up on a follower that has not answered, and on all that it was asked for since. */
  void chase() {
    for (Read read : new ArrayList<>(reads.values())) {
      boolean overdue = term.nanos() - read.askedAt > FOLLOWER_PATIENCE_NANOS;
      if (read.node != term.node().id() && (overdue || isShunned(read.node))) {
        term.mark("group.resent");
        onWasRead(StretchReader.failure(read.message));
      }
    }
  }

  /** Pages that were sent have not arrived, perhaps because a worker cannot hear a follower. */
  void onPagesLost() {
    for (ReplicaId follower : term.replica().keepingUp()) {
      shunnedUntil.put(follower.node(), term.nanos() + SHUN_FOLLOWER_NANOS);
    }
  }
}
