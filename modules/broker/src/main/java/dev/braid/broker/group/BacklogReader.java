package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.PageRequest;
import dev.braid.broker.storage.RunCache;
import dev.braid.broker.storage.Stretch;
import dev.braid.protocol.model.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The reading from disk of one delivery's backlog. Each stretch is read once for a whole
 * {@linkplain SharedScan shared scan} of slices, by the {@link StretchReader} of the replica whose
 * turn it is. Several are under way at once, and workers put their pages back in order.
 */
final class BacklogReader implements BacklogThrottle.Reader {
  interface Owner {
    List<SliceSender> senders();

    /** The offset up to which slices are sent. */
    long limit();

    /** A read has ended, so more may be sent. */
    void pump();
  }

  /**
   * A slice that is no further behind has only just slipped out of memory. The leader reads for it,
   * and it waits for no backlog.
   */
  private static final long NEARLY_LIVE_MILLIS = 500;

  private static final int MOST_READ_BYTES = 2 * Stretch.BYTES;

  private record Read(
      PeerMessage.ReadFor message, List<SliceSender> senders, int node, long askedAt) {}

  private final LeaderContext context;
  private final GroupLane groupLane;
  private final Owner owner;
  private final StretchReader stretchReader;
  private final BacklogThrottle throttle;
  private final ReadSources sources;
  private RunCache runs;
  private final Map<Long, Read> reads = new LinkedHashMap<>();

  BacklogReader(
      LeaderContext context,
      GroupLane groupLane,
      Owner owner,
      StretchReader stretchReader,
      BacklogThrottle throttle) {
    this.context = context;
    this.groupLane = groupLane;
    this.owner = owner;
    this.stretchReader = stretchReader;
    this.throttle = throttle;
    this.sources = new ReadSources(context);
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
      runs = new RunCache(groupLane.reader, groupLane.lane, this::onRunFound);
    }
    long owedFrom = groupLane.start.offset();
    runs.retainOnly(
        run ->
            run.contains(owedFrom)
                || owner.senders().stream()
                    .anyMatch(it -> run.contains(it.sent()) || run.contains(it.handled())));
    return runs;
  }

  private void onRunFound() {
    if (!context.isOver() && owner.senders().stream().anyMatch(it -> !it.isReplaced())) {
      owner.pump();
    }
  }

  @Override
  public boolean isNearlyLive() {
    return reads.isEmpty()
        && owner.senders().stream().filter(SliceSender::needsDisk).noneMatch(this::isOld);
  }

  private boolean isOld(SliceSender sender) {
    return context.logMillis() - groupLane.lane.index().millisAt(sender.sent())
        > NEARLY_LIVE_MILLIS;
  }

  @Override
  public boolean advance() {
    List<SliceSender> behind = owner.senders().stream().filter(SliceSender::needsDisk).toList();
    if (behind.isEmpty()) {
      return false;
    }
    Optional<Stretch> near = runs().stretchAt(behind.getFirst().sent());
    if (near.isEmpty()) {
      return false;
    }
    List<SharedScan> sharedScans = SharedScan.of(behind, near.get().messageBytes());
    for (SharedScan shared : sharedScans) {
      List<SliceSender> next = shared.hindmost();
      if (next.stream().allMatch(SliceSender::hasRoom)
          ? next.stream().noneMatch(SliceSender::isBeingAnnounced)
              && read(next, Math.min(shared.nextLevel(), owner.limit()))
          : shared.part(sharedScans.size(), context.nanos())) {
        return true;
      }
    }
    return false;
  }

  private boolean read(List<SliceSender> scan, long limit) {
    long from = scan.getFirst().sent();
    long owedFrom = groupLane.start.offset();
    if (from < owedFrom) {
      // The group starts at a later time, so there is nothing to read before that.
      List<SliceSender> senders = inRangeOrder(scan);
      long to = Math.min(owedFrom, limit);
      senders.forEach(sender -> sender.onAsked(to, 0));
      var skip = message(senders, from, to, PageRequest.SKIP_ALL, MOST_READ_BYTES);
      begin(skip, senders, context.node().id(), 0);
      return true;
    }
    Stretch stretch = runs().stretchAt(from).orElse(null);
    int node =
        stretch != null && stretch.end() > from
            ? sources.choose(stretch, mayShare(scan))
            : Ids.NO_NODE;
    if (node == Ids.NO_NODE) {
      return false;
    }
    double offsetsInPage =
        scan.stream()
            .mapToDouble(
                sender ->
                    sender.credit.pageBytes(context.nanos()) / sender.share.bytesPerOffset(stretch))
            .min()
            .orElseThrow();
    long offsets = Math.min(stretch.end(), limit) - from;
    // A dropped page is sent again whole. A part of it would take the room kept for all of it.
    long dropped =
        scan.stream().mapToLong(it -> it.resendTimer.droppedTo()).max().orElseThrow() - from;
    long to = from + Math.clamp(Math.max((long) offsetsInPage, dropped), 1, offsets);
    int bytes =
        dropped > offsetsInPage
            ? Math.min(MOST_READ_BYTES, scan.size() * PageRequest.PAGE_BYTES)
            : MOST_READ_BYTES;
    List<SliceSender> senders = inRangeOrder(scan);
    senders.forEach(sender -> sender.onAsked(to, sender.share.bytesPerOffset(stretch)));
    begin(
        message(senders, from, to, groupLane.sinceMillis, bytes),
        senders,
        node,
        stretch.runBytes());
    return true;
  }

  private static List<SliceSender> inRangeOrder(List<SliceSender> scan) {
    return scan.stream().sorted(Comparator.comparingLong(sender -> sender.range.start())).toList();
  }

  private void begin(PeerMessage.ReadFor message, List<SliceSender> senders, int node, long bytes) {
    reads.put(message.id(), new Read(message, senders, node, context.nanos()));
    throttle.onReadBegun(message.id(), bytes);
    if (node == context.node().id()) {
      stretchReader.readAndSend(groupLane.lane, message, this::onWasRead);
    } else {
      context.node().peers().send(node, message);
    }
  }

  private PeerMessage.ReadFor message(
      List<SliceSender> senders, long from, long to, long sinceMillis, int bytes) {
    return new PeerMessage.ReadFor(
        context.node().host().random().nextLong(), // Not a count, which another term would repeat.
        groupLane.group,
        senders.stream().map(sender -> new PeerMessage.Taker(sender.worker, sender.grant)).toList(),
        new PageRequest(
            groupLane.lane.id(),
            senders.stream().map(sender -> sender.range).toList(),
            from,
            to,
            sinceMillis,
            bytes));
  }

  /** A follower's page must not overtake the news of its slice: the worker would drop it. */
  private boolean mayShare(List<SliceSender> scan) {
    return isOld(scan.getFirst()) && scan.stream().allMatch(SliceSender::isKnownToWorker);
  }

  void onWasRead(PeerMessage.WasRead answer) {
    Read read = reads.remove(answer.id());
    if (read == null || context.isOver()) {
      return;
    }
    throttle.onReadEnded(answer.id());
    PageRequest request = read.message.request();
    boolean own = read.node == context.node().id();
    // A worker that the leader cannot reach is no reason to stop reading for the others.
    boolean excused = own && answer.to() > request.from();
    if (answer.bytes().contains(PeerMessage.WasRead.NOT_SENT) && !excused) {
      sources.onFailed(read.node);
    } else {
      sources.onSucceeded(read.node, read.askedAt);
    }
    for (int i = 0; i < read.senders.size(); i++) {
      int bytes = answer.bytes().get(i);
      long reached = bytes == PeerMessage.WasRead.NOT_SENT ? request.from() : answer.to();
      read.senders.get(i).onRead(request, reached, bytes);
    }
    if (read.senders.stream().anyMatch(sender -> !sender.isReplaced())) {
      owner.pump();
    }
  }

  /** Gives up on a follower that has not answered, and on all that it was asked for since. */
  void chase() {
    for (Read read : new ArrayList<>(reads.values())) {
      if (sources.isOverdue(read.node, read.askedAt)) {
        context.mark("group.resent");
        onWasRead(StretchReader.failure(read.message));
      }
    }
  }

  void onPagesLost() {
    sources.onPagesLost();
  }
}
