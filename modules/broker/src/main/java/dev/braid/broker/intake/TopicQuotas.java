package dev.braid.broker.intake;

import dev.braid.api.TopicSettings;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Sequences;
import dev.braid.broker.lead.DeduplicationBudget;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryBudget;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits what each topic, and all the topics of one owner, take of one log's disk and heap, so that
 * a topic that overflows blocks no other owner's.
 */
final class TopicQuotas {
  private static final long RECOUNT_NANOS = Clock.SECOND;

  /**
   * Known producers and a seal's children may exceed the limit on deduplication state. At this
   * multiple of the limit the topic's deduplication window is halved, once a second.
   */
  private static final double DEDUPLICATION_CEILING = 1.25;

  /** The shortest window is 10 s by default, which outlasts a failover. */
  private static final int SHORTEST_WINDOW_DIVISOR = 12;

  /**
   * A topic that a group holds past its retention grows without end. It stops at this multiple of
   * the free space, which leaves some for the other topics: a dynamic threshold, as in Choudhury
   * and Hahne's shared buffers.
   */
  private static final int HELD_BYTES_PER_FREE_BYTE = 4;

  /** The same threshold, for any topic with an owner, and for all the topics of one owner. */
  private static final int TOPIC_BYTES_PER_FREE_BYTE = 8;

  private static final int OWNER_BYTES_PER_FREE_BYTE = 16;

  private static final class Owner {
    long storedBytes;
    long quotaBytes;
  }

  private static final class Usage {
    final Owner owner;
    final TopicInfo topic;
    final Lane anyLane;
    long storedBytes;
    long lagMillis;
    long quotaBytes;

    /** The topic's limit on deduplication state, or less if the node has no room for that. */
    long sequenceLimitBytes;

    @SuppressWarnings("NullAway.Init") // Set by limitState, in the same recount.
    TopicSettings namedLimits;

    Usage(TopicInfo topic, Lane anyLane, Owner owner) {
      this.owner = owner;
      this.topic = topic;
      this.anyLane = anyLane;
    }
  }

  private final LeaderContext context;
  private final Int2ObjectHashMap<Usage> byTopic = new Int2ObjectHashMap<>();
  private final Map<String, Owner> byOwner = new TreeMap<>();
  private long recountAt;
  private long catalogVersion;

  TopicQuotas(LeaderContext context) {
    this.context = context;
  }

  /** Why an append to this lane must wait; or null if it need not. */
  @Nullable String objection(Lane lane, Request.Append append, long producer) {
    Usage usage = byTopic.get(lane.info().topic());
    if (usage == null) {
      return null;
    } else if (usage.storedBytes >= usage.quotaBytes) {
      context.mark("intake.over_quota");
      return "topic " + usage.topic.name() + " is at its quota of bytes in log " + context.log();
    } else if (usage.owner.storedBytes >= usage.owner.quotaBytes) {
      context.mark("intake.over_quota");
      return "the owner of topic %s is at its stored-bytes quota of %d in log %d"
          .formatted(usage.topic.name(), usage.owner.quotaBytes, context.log());
    } else if (!mayRemember(lane, append, producer, usage)) {
      context.mark("intake.too_many_producers");
      return "topic " + usage.topic.name() + " has too many producers in log " + context.log();
    }
    return null;
  }

  private boolean mayRemember(Lane lane, Request.Append append, long producer, Usage usage) {
    if (append.numbering().isPresent()) {
      return NamedAppends.hasRoom(context.lanes().namedProducers(), append, usage.namedLimits);
    }
    Sequences sequences = lane.sequences();
    return sequences.bytes() < usage.sequenceLimitBytes
        || sequences.knows(producer)
        || (isRecentChild(lane) && sequences.producerBytes() < usage.sequenceLimitBytes);
  }

  /** A recent child's producers may be known only to its parent's log. */
  private boolean isRecentChild(Lane lane) {
    return !lane.info().parents().isEmpty()
        && lane.birth().timeMillis() >= context.lanes().deduplication().windowStartMillis();
  }

  /**
   * Counts an append before it commits, so that a burst cannot overshoot the quota between
   * recounts.
   */
  void onAdmitted(Lane lane, int bytes) {
    Usage usage = byTopic.get(lane.info().topic());
    if (usage != null) {
      usage.storedBytes += bytes;
      usage.owner.storedBytes += bytes;
    }
  }

  void tick() {
    if (context.nanos() >= recountAt || catalogVersion != context.lanes().catalog().version()) {
      recountAt = context.nanos() + RECOUNT_NANOS;
      catalogVersion = context.lanes().catalog().version();
      byTopic.clear();
      byOwner.clear();
      long now = context.clock().now().uptimeMillis();
      context.lanes().all().forEach(lane -> count(lane, now));
      setLimits();
      byTopic.values().forEach(this::shortenWindowAtCeiling);
    }
  }

  /**
   * The window that an append to this topic is sure of. A timestamp further ahead than this would
   * keep its row from being forgotten in time.
   */
  long windowMillisOf(int topic) {
    Usage usage = byTopic.get(topic);
    boolean atLimit =
        usage != null && usage.anyLane.sequences().bytes() >= usage.sequenceLimitBytes;
    return context.tuning().producerWindowMillis() / (atLimit ? SHORTEST_WINDOW_DIVISOR : 1);
  }

  /**
   * Makes room for known producers' rows. This never lets in a second copy, but a send whose
   * outcome stays unknown for longer than the shortened window fails as unknown.
   */
  private void shortenWindowAtCeiling(Usage usage) {
    if (usage.anyLane.sequences().bytes() > DEDUPLICATION_CEILING * usage.sequenceLimitBytes) {
      int topic = usage.topic.id();
      long now = context.clock().now().timeMillis();
      long remembered = now - context.lanes().deduplication().forgottenBeforeMillis(topic);
      long full = context.tuning().producerWindowMillis();
      long window = Math.clamp(remembered / 2, full / SHORTEST_WINDOW_DIVISOR, full);
      context.mark("intake.window_shortened");
      context.proposals().add(new Command.ForgetRows(topic, now - window));
    }
  }

  private void setLimits() {
    var budget = new DeduplicationBudget(context);
    for (Usage usage : byTopic.values()) {
      usage.owner.storedBytes += usage.storedBytes;
    }
    for (Usage usage : byTopic.values()) {
      usage.quotaBytes =
          Math.min(quotaOf(usage), shareOfDisk(usage.topic.owner(), TOPIC_BYTES_PER_FREE_BYTE));
      limitState(usage, budget.ceilingOf(usage.topic.id()));
    }
    byOwner.forEach(
        (name, owner) ->
            owner.quotaBytes =
                Math.min(
                    context.node().quotas().limit(name, Resource.STORED_BYTES),
                    shareOfDisk(name, OWNER_BYTES_PER_FREE_BYTE)));
  }

  /** Logs share their nodes' disks, so only the cluster's sole topic may fill them. */
  private long shareOfDisk(String owner, int bytesPerFreeByte) {
    return owner.equals(MemoryBudget.ANONYMOUS) || context.lanes().catalog().topics().size() == 1
        ? Resource.UNLIMITED
        : (long) ((double) bytesPerFreeByte * context.replica().quorumAvailableBytes());
  }

  /** A node holds the state of each log that it has a replica of, within one memory budget. */
  private void limitState(Usage usage, long ceiling) {
    long own = stateBytesOf(usage);
    long room = (long) (ceiling / DEDUPLICATION_CEILING);
    long sequenceBytes = usage.anyLane.sequences().bytes();
    TopicSettings settings = usage.topic.settings();
    usage.sequenceLimitBytes =
        Math.min(settings.deduplicationBytes(), room - (own - sequenceBytes));
    usage.namedLimits =
        settings.withDeduplicationBytes(
            Math.clamp(room - sequenceBytes, 1, settings.deduplicationBytes()));
  }

  private long stateBytesOf(Usage usage) {
    return usage.anyLane.sequences().bytes()
        + context.lanes().namedProducers().bytes(usage.topic.id());
  }

  private long quotaOf(Usage usage) {
    TopicSettings settings = usage.topic.settings();
    boolean held = usage.lagMillis > 0 && settings.isExceededBy(usage.lagMillis, usage.storedBytes);
    long share =
        (long) ((double) HELD_BYTES_PER_FREE_BYTE * context.replica().quorumAvailableBytes());
    return held ? Math.min(settings.quotaBytes(), share) : settings.quotaBytes();
  }

  private void count(Lane lane, long now) {
    int id = lane.info().topic();
    if (!byTopic.containsKey(id)) {
      context
          .lanes()
          .catalog()
          .topic(id)
          .ifPresent(
              topic ->
                  byTopic.put(
                      id,
                      new Usage(
                          topic, lane, byOwner.computeIfAbsent(topic.owner(), _ -> new Owner()))));
    }
    Usage usage = byTopic.get(id);
    if (usage != null) {
      usage.storedBytes += lane.index().bytes();
      usage.lagMillis = Math.max(usage.lagMillis, lane.lagMillis(lane.readByAll(), now));
    }
  }

  List<NodeReport.OfUsage> storage() {
    List<NodeReport.OfUsage> usage = new ArrayList<>();
    byOwner.forEach(
        (name, owner) ->
            usage.add(
                new NodeReport.OfUsage(
                    name, Resource.STORED_BYTES, owner.storedBytes, owner.quotaBytes)));
    return usage;
  }

  Stream<NodeReport.OfQuota> report() {
    return byTopic.values().stream()
        .map(
            usage ->
                new NodeReport.OfQuota(
                    usage.topic.id(),
                    context.log(),
                    usage.storedBytes,
                    usage.quotaBytes,
                    stateBytesOf(usage)))
        .sorted(Comparator.comparingInt(NodeReport.OfQuota::topic));
  }
}
