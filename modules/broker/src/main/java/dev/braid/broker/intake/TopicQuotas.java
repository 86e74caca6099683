package dev.braid.broker.intake;

import dev.braid.broker.HeapBudget;
import dev.braid.broker.access.WriteQuotas;
import dev.braid.broker.cluster.LaneCount;
import dev.braid.broker.cluster.TopicSizes;
import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.log.store.Entry;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Refusal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/** Limits what each topic takes of one log's disk and heap, so that it can stop only itself. */
final class TopicQuotas {
  private static final long RECOUNT_NANOS = Clock.SECOND;

  /**
   * Known producers, and a seal's children, go on past the limit on deduplication state. At this
   * multiple of it no row is added for anyone, or the node would run out of heap.
   */
  private static final double DEDUPLICATION_CEILING = 1.25;

  /**
   * A topic that a group holds past its retention grows without end. It stops at this multiple of
   * the free space, which leaves some for the other topics: a dynamic threshold, as in Choudhury
   * and Hahne's shared buffers.
   */
  private static final int HELD_BYTES_PER_FREE_BYTE = 4;

  /** Any other topic is large at this multiple, unless it is the cluster's only one. */
  private static final int BYTES_PER_FREE_BYTE = 8;

  /**
   * Past its first segment, a topic must also leave this many segments for each of a node's
   * replicas. A trim drops a segment's runs at once, so a steady topic needs one to grow back into,
   * and one while the last is being deleted. The topic that fills the disks may take the third.
   */
  private static final int SEGMENTS_FOR_REGROWTH = 3;

  /**
   * A large topic may outgrow the size at which it became so by this part of the free space. So one
   * that fills the disks stops, and a larger one that only replaces what it trims goes on.
   */
  private static final int GROWTH_DIVISOR = 8;

  /** Archives make room only by sending receipts, so those may take this part of the reserve. */
  private static final int RECEIPTS_DIVISOR = 16;

  private static final class Usage {
    final TopicInfo topic;
    final Lane anyLane;
    long storedBytes;
    long baselineBytes;
    long lagMillis;
    long quotaBytes;
    boolean trimmed;

    /** How many older topics have lanes in the log. */
    int rank;

    /** Its owner's other topics that are on this node's disk, and their bytes. */
    long siblings;

    long siblingsBytes;

    Usage(TopicInfo topic, Lane anyLane) {
      this.topic = topic;
      this.anyLane = anyLane;
    }
  }

  final RowRoom rowRoom = new RowRoom();
  private final LeaderContext context;
  private final Int2ObjectHashMap<Usage> byTopic = new Int2ObjectHashMap<>();
  private final RefusedBytes refused = new RefusedBytes();
  private long lentBytes;
  private long recountAt;
  private long catalogVersion;
  private List<Usage> oldestFirst = List.of();
  private HeapBudget heap;
  private int mostReplicas;
  private long laneBytes;
  private DeduplicationShares shares;

  TopicQuotas(LeaderContext context) {
    this.context = context;
    this.heap = smallestHeap();
    this.shares = divideRoom();
  }

  /** Why an append to this lane must wait; or null if it need not. */
  String objection(Lane lane) {
    Usage usage = byTopic.get(lane.info().topic());
    if (usage != null && usage.storedBytes >= quotaNow(usage)) {
      context.mark("intake.over_quota");
      return "topic " + usage.topic.name() + " is at its quota of bytes in log " + context.log();
    }
    return null;
  }

  /** The same for a producer's append, which may need a row. */
  String objection(Lane lane, Append append) {
    String overQuota = objection(lane);
    Usage usage = byTopic.get(lane.info().topic());
    if (overQuota == null && !append.isNumbered() && !mayRemember(lane, append, usage)) {
      context.mark("intake.too_many_producers");
      String name = usage == null ? "#" + lane.info().topic() : usage.topic.name();
      return "topic " + name + Refusal.Busy.NO_ROW + context.log();
    }
    return overQuota;
  }

  /** Whether an append may be taken though the disks are full. */
  boolean lendsReserve(Lane lane, int bytes) {
    Usage usage = byTopic.get(lane.info().topic());
    long most =
        context.tuning().diskReserveBytes() / RECEIPTS_DIVISOR / context.tuning().logsPerNode();
    boolean lends =
        usage != null && WriteQuotas.isOfReceipts(usage.topic) && lentBytes + bytes < most;
    lentBytes += lends ? bytes + Entry.HEADER_BYTES : 0;
    return lends;
  }

  /** It follows the free space at once. If there is none, the intake says that instead. */
  private long quotaNow(Usage usage) {
    long free = context.replica().room().quorumBytes();
    long regrowth = usage.trimmed ? Math.min(segmentBytes(), free) : 0;
    long grown = usage.baselineBytes + free / GROWTH_DIVISOR / (usage.siblings + 1) + regrowth;
    return free == 0 || isAlone()
        ? usage.quotaBytes
        : Math.min(usage.quotaBytes, Math.max(largeBytes(free) - usage.siblingsBytes, grown));
  }

  private boolean isAlone() {
    return context.lanes().catalog().topics().size() < 2;
  }

  private long largeBytes(long free) {
    long kept = segmentBytes() * SEGMENTS_FOR_REGROWTH * context.node().tuning().replicasPerNode();
    double firstSegment = Math.min((double) segmentBytes(), (double) BYTES_PER_FREE_BYTE * free);
    return (long) Math.max(firstSegment, (double) BYTES_PER_FREE_BYTE * (free - kept));
  }

  private long segmentBytes() {
    return context.node().settings().log().segmentBytes();
  }

  /**
   * Until a topic has a baseline, its size at the last count stands in. A baseline follows a topic
   * down, since others may take the space that it has freed.
   */
  private void reviewBaseline(Usage usage, long free) {
    int topic = usage.topic.id();
    OptionalLong committed = context.lanes().baselines().of(topic);
    long most = usage.storedBytes + free / GROWTH_DIVISOR;
    usage.baselineBytes = Math.min(committed.orElse(usage.storedBytes), most);
    boolean large = usage.storedBytes + usage.siblingsBytes >= largeBytes(free) && !isAlone();
    if (free == 0) {
      return;
    } else if (!large && committed.isPresent()) {
      context.proposals().add(new Command.Baseline(topic, Command.Baseline.NONE));
    } else if (large && committed.orElse(Long.MAX_VALUE) > most + free / GROWTH_DIVISOR) {
      context.mark("intake.baseline_set");
      context.proposals().add(new Command.Baseline(topic, usage.baselineBytes));
    }
  }

  /** A topic that is new to the log has yet to be counted, and has no usage. */
  private long deduplicationLimitOf(Usage usage) {
    return usage == null
        ? shares.limit()
        : Math.min(usage.topic.settings().deduplicationBytes(), shares.limit());
  }

  private long deduplicationCapOf(Usage usage) {
    return shares.capOf(usage == null ? oldestFirst.size() : usage.rank);
  }

  private boolean mayRemember(Lane lane, Append append, Usage usage) {
    long bytes = lane.sequences().bytes();
    long capBytes = deduplicationCapOf(usage);
    return isBelowLimit(lane, usage)
        || (bytes < Math.min(DEDUPLICATION_CEILING * deduplicationLimitOf(usage), capBytes)
            && (lane.sequences().knows(lane.rowOf(append)) || isRecentChild(lane)))
        || rowRoom.fits(lane, append, bytes < capBytes);
  }

  private boolean isBelowLimit(Lane lane, Usage usage) {
    return lane.sequences().bytes()
        < Math.min(deduplicationLimitOf(usage), deduplicationCapOf(usage));
  }

  void onQueued(Lane lane, Arrival arrival) {
    onAdmitted(lane, arrival.length);
    if (!arrival.isNumbered() && !isBelowLimit(lane, byTopic.get(arrival.topic))) {
      rowRoom.claim(lane, arrival);
    }
  }

  /** Its producers may be known only to its parent's log. */
  private boolean isRecentChild(Lane lane) {
    return !lane.info().parents().isEmpty()
        && lane.birth().timeMillis() >= context.lanes().forgottenBeforeMillis();
  }

  /** Counted before it is committed, so that a burst cannot overshoot by a second's worth. */
  void onAdmitted(Lane lane, int bytes) {
    Usage usage = byTopic.get(lane.info().topic());
    if (usage != null) {
      usage.storedBytes += bytes;
    }
  }

  /** It was admitted, and so is on the disks, though in no lane. */
  void onRefused(int topic, int bytes) {
    refused.add(topic, bytes);
  }

  void tick() {
    refused.tick(context.nanos());
    lentBytes = context.replica().availableBytes() > 0 ? 0 : lentBytes;
    if (context.nanos() >= recountAt || catalogVersion != context.lanes().catalog().version()) {
      recountAt = context.nanos() + RECOUNT_NANOS;
      catalogVersion = context.lanes().catalog().version();
      byTopic.clear();
      long now = context.clock().now().uptimeMillis();
      context.lanes().all().forEach(lane -> count(lane, now));
      byTopic.values().forEach(usage -> usage.storedBytes += refused.of(usage.topic.id()));
      byTopic.values().forEach(usage -> usage.quotaBytes = quotaOf(usage));
      oldestFirst =
          byTopic.values().stream().sorted(Comparator.comparingInt(it -> it.topic.id())).toList();
      for (int rank = 0; rank < oldestFirst.size(); rank++) {
        oldestFirst.get(rank).rank = rank;
      }
      countSiblings();
      byTopic
          .values()
          .forEach(usage -> reviewBaseline(usage, context.replica().room().quorumBytes()));
      heap = smallestHeap();
      mostReplicas = countMostReplicas();
      context.proposals().setMostReplicas(mostReplicas);
      laneBytes = LaneCount.of(context.lanes().all()).heapBytes();
    }
    shares = divideRoom();
  }

  /**
   * One owner's topics have one share of the disks, or each could take most of what the last has
   * left. An owner of every topic has nobody to leave room for.
   */
  private void countSiblings() {
    TopicSizes sizes = context.node().facts().topicSizes();
    Map<String, LongSummaryStatistics> byOwner = new HashMap<>();
    for (TopicInfo topic : context.lanes().catalog().topics()) {
      var owned = byOwner.computeIfAbsent(topic.owner(), _ -> new LongSummaryStatistics());
      if (sizes.of(topic.id()) > 0) {
        owned.accept(sizes.of(topic.id()));
      }
    }
    for (Usage usage : byTopic.values()) {
      if (byOwner.size() > 1 && !usage.topic.owner().isEmpty()) {
        long own = sizes.of(usage.topic.id());
        usage.siblings = byOwner.get(usage.topic.owner()).getCount() - Long.signum(own);
        usage.siblingsBytes = byOwner.get(usage.topic.owner()).getSum() - own;
      }
    }
  }

  /**
   * What was admitted before a node gained a replica, or the log lanes, must not shut the modest
   * topics out.
   */
  private DeduplicationShares divideRoom() {
    return new DeduplicationShares(
        heap.deduplicationBytes(mostReplicas, laneBytes),
        heap.deduplicationBytes(mostReplicas - 1),
        context.lanes().deduplicationBytes(),
        oldestFirst.stream().mapToLong(it -> it.anyLane.sequences().bytes()).toArray());
  }

  long watermarkBytes() {
    return heap.watermarkBytes(mostReplicas);
  }

  /** Followers cannot refuse, so a log admits only what its smallest replica can hold. */
  private HeapBudget smallestHeap() {
    long least =
        context.metadata().log(context.log()).stream()
            .flatMap(log -> log.replicas().stream())
            .mapToLong(replica -> context.node().facts().heapOf(replica.node()))
            .filter(bytes -> bytes > 0)
            .min()
            .orElse(Long.MAX_VALUE);
    return context.node().settings().heap().beside(least);
  }

  /** On any node of this log. Followers cannot refuse, and hold other logs' state too. */
  private int countMostReplicas() {
    Int2IntCounterMap replicas = new Int2IntCounterMap(0);
    for (LogInfo log : context.metadata().logsOfLanes()) {
      log.replicas().forEach(replica -> replicas.incrementAndGet(replica.node()));
    }
    return context.metadata().log(context.log()).stream()
        .flatMap(log -> log.replicas().stream())
        .mapToInt(replica -> replicas.get(replica.node()))
        .max()
        .orElse(0);
  }

  private long quotaOf(Usage usage) {
    TopicSettings settings = usage.topic.settings();
    boolean held = usage.lagMillis > 0 && settings.isExceededBy(usage.lagMillis, usage.storedBytes);
    long share =
        (long) ((double) HELD_BYTES_PER_FREE_BYTE * context.replica().room().quorumBytes());
    return held ? Math.min(settings.quotaBytes(), share) : settings.quotaBytes();
  }

  private void count(Lane lane, long now) {
    int id = lane.info().topic();
    if (!byTopic.containsKey(id)) {
      context
          .lanes()
          .catalog()
          .topic(id)
          .ifPresent(topic -> byTopic.put(id, new Usage(topic, lane)));
    }
    Usage usage = byTopic.get(id);
    if (usage != null) {
      usage.storedBytes += lane.index().bytes();
      usage.trimmed |= lane.index().start() > 0;
      usage.lagMillis = Math.max(usage.lagMillis, lane.lagMillis(lane.readByAll(), now));
    }
  }

  Stream<NodeReport.OfQuota> report() {
    return byTopic.values().stream()
        .map(
            usage ->
                new NodeReport.OfQuota(
                    usage.topic.id(),
                    context.log(),
                    usage.storedBytes,
                    quotaNow(usage),
                    usage.anyLane.sequences().bytes(),
                    Math.min(deduplicationLimitOf(usage), deduplicationCapOf(usage))))
        .sorted(Comparator.comparingInt(NodeReport.OfQuota::topic));
  }
}
