package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lane.ReadChunk;
import dev.braid.broker.lane.RunCache;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads one subscription's backlog from disk. Each chunk is read once for a whole {@link
 * SharedScan}, by the {@link ChunkReader} of the replica whose turn it is. Several reads are under
 * way at once, and workers put their pages back in order.
 */
final class BacklogReader implements BacklogThrottle.Backlog {
  /**
   * A slice that is no further behind has only just slipped out of memory. The leader reads for it,
   * and it waits for no other backlog.
   */
  private static final long NEARLY_LIVE_MILLIS = 500;

  private record Read(
      PeerMessage.ReadFor message, List<SliceSender> senders, int node, long askedAt) {}

  private final LeaderContext leader;
  private final Subscription subscription;
  private final Lane lane;
  private final Slices slices;
  private final ChunkReader chunkReader;
  private final BacklogThrottle throttle;
  private final ReadSources sources;
  private final Map<Long, Read> reads = new LinkedHashMap<>();

  /** Runs when the senders may be able to go on. */
  private final Runnable onReady;

  private RunCache runs;

  BacklogReader(
      LeaderContext leader,
      Subscription subscription,
      Slices slices,
      ChunkReader chunkReader,
      BacklogThrottle throttle,
      Runnable onReady) {
    this.leader = leader;
    this.subscription = subscription;
    this.lane = subscription.lane();
    this.slices = slices;
    this.chunkReader = chunkReader;
    this.throttle = throttle;
    this.sources = new ReadSources(leader);
    this.onReady = onReady;
  }

  void askForTurn() {
    throttle.askForTurn(this);
  }

  /** About when the message at an offset was stored. */
  long millisAt(long offset) {
    return runs().millisAt(offset);
  }

  /** The cache keeps only the runs that some slice is in the middle of. */
  private RunCache runs() {
    if (runs == null) {
      runs = new RunCache(subscription.reader(), lane, () -> resume(slices.all()));
    }
    long start = subscription.startOffset();
    runs.retainOnly(
        run ->
            run.contains(start)
                || slices.all().stream()
                    .map(SliceSender::window)
                    .anyMatch(it -> run.contains(it.sent()) || run.contains(it.handled())));
    return runs;
  }

  private void resume(List<SliceSender> senders) {
    if (!leader.isOver() && !senders.stream().allMatch(SliceSender::isReplaced)) {
      onReady.run();
    }
  }

  @Override
  public boolean isNearlyLive() {
    return reads.isEmpty()
        && slices.all().stream().filter(SliceSender::needsDisk).noneMatch(this::isOld);
  }

  private boolean isOld(SliceSender sender) {
    return isOld(sender.window().sent());
  }

  private boolean isOld(long offset) {
    return leader.logMillis() - lane.index().millisAt(offset) > NEARLY_LIVE_MILLIS;
  }

  @Override
  public boolean advance() {
    List<SliceSender> behind = slices.all().stream().filter(SliceSender::needsDisk).toList();
    Optional<ReadChunk> near =
        behind.isEmpty() ? Optional.empty() : runs().chunkAt(behind.getFirst().window().sent());
    if (near.isEmpty()) {
      return false;
    }
    long now = leader.nanos();
    List<SharedScan> scans = SharedScan.of(behind, near.get().messageBytes());
    for (SharedScan scan : scans) {
      List<SliceSender> next = scan.furthestBehind();
      if (next.stream().allMatch(SliceSender::hasRoom)
          ? next.stream().noneMatch(sender -> sender.backlog().isBeingAnnounced(now))
              && read(inRangeOrder(next), Math.min(scan.nextLevel(), subscription.limit()))
          : scan.detachSlowSlices(scans.size(), now)) {
        return true;
      }
    }
    return false;
  }

  private static List<SliceSender> inRangeOrder(List<SliceSender> senders) {
    return senders.stream().sorted(Comparator.comparingLong(it -> it.range().start())).toList();
  }

  /** Begins a read for slices that are all at one offset, and returns whether it could. */
  private boolean read(List<SliceSender> senders, long limit) {
    long from = senders.getFirst().window().sent();
    long start = subscription.startOffset();
    if (from < start) {
      // The group starts at a later time, so there is nothing to read before that.
      long to = Math.min(start, limit);
      senders.forEach(sender -> sender.onReadBegun(to, 0));
      begin(message(senders, from, to, PageRequest.SKIP_ALL), senders, leader.node().id());
      return true;
    }
    ReadChunk chunk = runs().chunkAt(from).orElse(null);
    int node =
        chunk != null && chunk.end() > from
            ? sources.choose(chunk, mayFollowersRead(senders))
            : Ids.NO_NODE;
    if (node == Ids.NO_NODE) {
      return false;
    }
    double offsetsInPage =
        senders.stream()
            .mapToDouble(sender -> sender.pageBytes() / bytesPerOffset(sender, chunk))
            .min()
            .orElseThrow();
    long to = from + Math.clamp((long) offsetsInPage, 1, Math.min(chunk.end(), limit) - from);
    senders.forEach(sender -> sender.onReadBegun(to, bytesPerOffset(sender, chunk)));
    begin(message(senders, from, to, subscription.sinceMillis()), senders, node);
    return true;
  }

  private static double bytesPerOffset(SliceSender sender, ReadChunk chunk) {
    return sender.backlog().bytesPerOffset(sender.share().value() * chunk.messageBytes());
  }

  private boolean mayFollowersRead(List<SliceSender> senders) {
    return isOld(senders.getFirst())
        && senders.stream().allMatch(sender -> sender.backlog().isKnownToWorker());
  }

  private void begin(PeerMessage.ReadFor message, List<SliceSender> senders, int node) {
    check(subscription.isReleased(), "a lane is read only after its parents");
    reads.put(message.id(), new Read(message, senders, node, leader.nanos()));
    PageRequest request = message.request();
    boolean paced = request.sinceMillis() != PageRequest.SKIP_ALL && isOld(request.from());
    throttle.onReadBegun(message.id(), paced ? request.limit() - request.from() : 0);
    if (node == leader.node().id()) {
      chunkReader.readAndSend(lane, message, this::onWasRead);
    } else {
      leader.node().peers().send(node, message);
    }
  }

  private PeerMessage.ReadFor message(
      List<SliceSender> senders, long from, long to, long sinceMillis) {
    return new PeerMessage.ReadFor(
        leader.node().host().random().nextLong(), // Not a count, which another term would repeat.
        subscription.group(),
        senders.stream().map(it -> new PeerMessage.Taker(it.worker(), it.grant())).toList(),
        new PageRequest(
            lane.id(),
            senders.stream().map(SliceSender::range).toList(),
            from,
            to,
            sinceMillis,
            2 * ReadChunk.BYTES));
  }

  void onWasRead(PeerMessage.WasRead answer) {
    Read read = reads.remove(answer.id());
    if (read == null || leader.isOver()) {
      return;
    }
    throttle.onReadEnded(answer.id());
    PageRequest request = read.message.request();
    // A worker that the leader cannot reach is no reason to stop reading for the others.
    boolean readByLeader = read.node == leader.node().id() && answer.to() > request.from();
    if (answer.bytes().contains(PeerMessage.WasRead.NOT_SENT) && !readByLeader) {
      sources.onFailed(read.node);
    } else {
      sources.onSucceeded(read.node, read.askedAt);
    }
    for (int i = 0; i < read.senders.size(); i++) {
      int bytes = answer.bytes().get(i);
      long reached = bytes == PeerMessage.WasRead.NOT_SENT ? request.from() : answer.to();
      read.senders.get(i).onReadEnded(request, reached, bytes);
    }
    resume(read.senders);
  }

  /** Gives up on a follower that has not answered, and on all that it was asked for since. */
  void retryStalled() {
    for (Read read : List.copyOf(reads.values())) {
      if (sources.isOverdue(read.node, read.askedAt)) {
        leader.mark("group.resent");
        onWasRead(ChunkReader.failure(read.message));
      }
    }
  }

  void onPagesLost() {
    sources.onPagesLost();
  }
}
