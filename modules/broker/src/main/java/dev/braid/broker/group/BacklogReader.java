package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lane.RunCache;
import dev.braid.broker.lane.Stretch;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

  private static final int MOST_READ_BYTES = 2 * Stretch.BYTES;

  private record Read(PeerMessage.ReadFor message, List<Flow> flows, int node, long askedAt) {}

  private final Term term;
  private final Feed feed;
  private final StretchReader stretchReader;
  private final BacklogThrottle throttle;
  private final ReadSources sources;
  private RunCache runs;
  private final Map<Long, Read> reads = new LinkedHashMap<>();

  BacklogReader(Term term, Feed feed, StretchReader stretchReader, BacklogThrottle throttle) {
    this.term = term;
    this.feed = feed;
    this.stretchReader = stretchReader;
    this.throttle = throttle;
    this.sources = new ReadSources(term);
  }

  /** Asks, when its turn comes, for what credit allows. */
  void pump() {
    throttle.askForTurn(this);
  }

  /** About when the message at an offset was stored. */
  long millisAt(long offset) {
    return runs().millisAt(offset);
  }

  /** It keeps only the runs that some slice is in the middle of. */
  private RunCache runs() {
    if (runs == null) {
      runs = new RunCache(feed.reader(), feed.lane, this::onRunFound);
    }
    long owedFrom = feed.start.offset();
    runs.retainOnly(
        run ->
            run.contains(owedFrom)
                || feed.flows().stream()
                    .anyMatch(it -> run.contains(it.sent()) || run.contains(it.handled())));
    return runs;
  }

  private void onRunFound() {
    if (!term.isOver() && feed.flows().stream().anyMatch(it -> !it.isReplaced())) {
      feed.pump();
    }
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
    Optional<Stretch> near = runs().stretchAt(behind.getFirst().sent());
    if (near.isEmpty()) {
      return false;
    }
    List<Pack> packs = Pack.of(behind, near.get().messageBytes());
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
    long owedFrom = feed.start.offset();
    if (from < owedFrom) {
      // The group starts at a later time, so there is nothing to read before that.
      List<Flow> flows = inRangeOrder(pack);
      long to = Math.min(owedFrom, limit);
      flows.forEach(flow -> flow.onAsked(to, 0));
      var skip = message(flows, from, to, PageRequest.SKIP_ALL, MOST_READ_BYTES);
      begin(skip, flows, term.node().id(), 0);
      return true;
    }
    Stretch stretch = runs().stretchAt(from).orElse(null);
    int node =
        stretch != null && stretch.end() > from
            ? sources.choose(stretch, mayShare(pack))
            : Ids.NO_NODE;
    if (node == Ids.NO_NODE) {
      return false;
    }
    double offsetsInPage =
        pack.stream()
            .mapToDouble(flow -> flow.pageBytes() / flow.share.bytesPerOffset(stretch))
            .min()
            .orElseThrow();
    long offsets = Math.min(stretch.end(), limit) - from;
    // A dropped page is sent again whole. A part of it would take the room kept for all of it.
    long dropped =
        pack.stream().mapToLong(it -> it.resendTimer.droppedTo()).max().orElseThrow() - from;
    long to = from + Math.clamp(Math.max((long) offsetsInPage, dropped), 1, offsets);
    int bytes =
        dropped > offsetsInPage
            ? Math.min(MOST_READ_BYTES, pack.size() * PageRequest.PAGE_BYTES)
            : MOST_READ_BYTES;
    List<Flow> flows = inRangeOrder(pack);
    flows.forEach(flow -> flow.onAsked(to, flow.share.bytesPerOffset(stretch)));
    begin(message(flows, from, to, feed.sinceMillis, bytes), flows, node, stretch.runBytes());
    return true;
  }

  private static List<Flow> inRangeOrder(List<Flow> pack) {
    return pack.stream().sorted(Comparator.comparingLong(flow -> flow.range.start())).toList();
  }

  private void begin(PeerMessage.ReadFor message, List<Flow> flows, int node, long bytes) {
    reads.put(message.id(), new Read(message, flows, node, term.nanos()));
    throttle.onReadBegun(message.id(), bytes);
    if (node == term.node().id()) {
      stretchReader.readAndSend(feed.lane, message, this::onWasRead);
    } else {
      term.node().peers().send(node, message);
    }
  }

  private PeerMessage.ReadFor message(
      List<Flow> flows, long from, long to, long sinceMillis, int bytes) {
    return new PeerMessage.ReadFor(
        term.node().host().random().nextLong(), // Not a count, which another term would repeat.
        feed.group,
        flows.stream().map(flow -> new PeerMessage.Taker(flow.worker, flow.grant)).toList(),
        new PageRequest(
            feed.lane.id(),
            flows.stream().map(flow -> flow.range).toList(),
            from,
            to,
            sinceMillis,
            bytes));
  }

  /** A follower's page must not overtake the news of its slice: the worker would drop it. */
  private boolean mayShare(List<Flow> pack) {
    return isOld(pack.getFirst()) && pack.stream().allMatch(Flow::isKnownToWorker);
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
      sources.onFailed(read.node);
    } else {
      sources.onSucceeded(read.node, read.askedAt);
    }
    for (int i = 0; i < read.flows.size(); i++) {
      int bytes = answer.bytes().get(i);
      long reached = bytes == PeerMessage.WasRead.NOT_SENT ? request.from() : answer.to();
      read.flows.get(i).onRead(request, reached, bytes);
    }
    if (read.flows.stream().anyMatch(flow -> !flow.isReplaced())) {
      feed.pump();
    }
  }

  /** Gives up on a follower that has not answered, and on all that it was asked for since. */
  void chase() {
    for (Read read : new ArrayList<>(reads.values())) {
      if (sources.isOverdue(read.node, read.askedAt)) {
        term.mark("group.resent");
        onWasRead(StretchReader.failure(read.message));
      }
    }
  }

  void onPagesLost() {
    sources.onPagesLost();
  }
}
