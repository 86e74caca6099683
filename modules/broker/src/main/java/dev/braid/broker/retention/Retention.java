package dev.braid.broker.retention;

import dev.braid.api.TopicSettings;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.PageReader;
import dev.braid.broker.lane.Run;
import dev.braid.broker.lead.LeaderContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Drops the messages that every group has read and the topic no longer keeps, and then their lanes.
 *
 * <p>It uses only what the log has committed: groups and settings come from its catalog, and ages
 * from its uptime. The controller does not confirm a new group or a longer retention until that
 * catalog has it.
 */
public final class Retention {
  /** A run expires whole, so its first message may outlive the topic's retention by this much. */
  private static final long MAX_OPEN_MILLIS = 300_000;

  /** The most lanes that one review trims. The next begins as soon as those are committed. */
  private static final int TRIMS_PER_REVIEW = 256;

  private final LeaderContext context;
  private final ParentExpiry expiry;
  private final PageReader reader;
  private int trimsUnderWay;
  private boolean trimmed;

  public Retention(LeaderContext context, ParentExpiry expiry) {
    this.context = context;
    this.expiry = expiry;
    this.reader = new PageReader(context.replica());
  }

  public void tick() {
    expiry.prune();
    if (context.lanes().freed().inOpenSegment()) {
      closeSegment();
    }
    review();
  }

  private void review() {
    Command.Adopt catalog = context.lanes().catalog();
    // Wait for a pending catalog change, which may extend retention.
    if (trimsUnderWay > 0 || catalog.version() < context.metadata().catalogVersion()) {
      return;
    }
    trimmed = false;
    long now = context.clock().now().uptimeMillis();
    Map<Integer, List<Lane>> byTopic =
        context.lanes().all().stream()
            .filter(lane -> lane.birth().knownVersion() <= catalog.version())
            .collect(
                Collectors.groupingBy(
                    lane -> lane.info().topic(), TreeMap::new, Collectors.toList()));
    byTopic.forEach(
        (topic, lanes) ->
            catalog.topic(topic).ifPresent(info -> retain(info.settings(), lanes, now)));
  }

  private void retain(TopicSettings settings, List<Lane> lanes, long now) {
    int lastOversize = lastSegmentOverSize(settings, lanes);
    long mostOpenMillis = Math.min(settings.retentionMillis(), MAX_OPEN_MILLIS);
    for (Lane lane : lanes) {
      int lastUnwanted = expiry.isAskedToExpire(lane) ? Integer.MAX_VALUE : lastOversize;
      lane.index()
          .openRun()
          .filter(
              run ->
                  now - run.firstUptimeMillis() > mostOpenMillis || run.segment() <= lastUnwanted)
          .ifPresent(_ -> closeSegment());
      long limit = Math.min(lane.readByAll(), lane.index().closedEnd());
      Predicate<Run.Summary> mayDrop =
          run ->
              run.endOffset() <= limit
                  && (hasExpired(run, settings, now) || run.segment() <= lastUnwanted);
      boolean due = lane.index().oldestClosed().filter(mayDrop).isPresent();
      boolean cleared = (due || expiry.isAskedToExpire(lane)) && expiry.clearParents(lane);
      if (due && cleared && trimsUnderWay < TRIMS_PER_REVIEW) {
        trim(lane, mayDrop);
      } else if (mayRetire(lane, settings, now)) {
        context.mark("lane.retired");
        context.proposals().add(new Command.Retire(lane.id()));
      }
    }
  }

  /** Drops the oldest runs that pass a test. Finding the first run to keep may take a disk read. */
  private void trim(Lane lane, Predicate<Run.Summary> mayDrop) {
    trimsUnderWay++;
    long version = context.lanes().catalog().version();
    if (lane.index().newestClosed().filter(mayDrop).isPresent()) {
      propose(new Command.Trim(lane.id(), lane.index().closedEnd(), Optional.empty(), version));
      return;
    }
    reader.findRun(
        lane,
        mayDrop.negate(),
        next -> {
          if (next.isPresent() && !context.isOver()) {
            propose(new Command.Trim(lane.id(), next.get().firstOffset(), next, version));
          } else {
            onTrimEnded(false);
          }
        });
  }

  private void propose(Command.Trim trim) {
    context.mark("lane.trimmed");
    context.proposals().proposeNow(trim, result -> onTrimEnded(result != 0));
  }

  private void onTrimEnded(boolean tookEffect) {
    trimmed |= tookEffect;
    if (--trimsUnderWay == 0 && trimmed) {
      context.schedule(0, this::review);
    }
  }

  private boolean hasExpired(Run.Summary run, TopicSettings settings, long now) {
    return now - run.lastUptimeMillis() > settings.retentionMillis();
  }

  /**
   * The newest segment that is known not to fit in the topic's size along with all those after it;
   * or 0. Once the lanes are trimmed to there, more may be known.
   */
  private int lastSegmentOverSize(TopicSettings settings, List<Lane> lanes) {
    IntPredicate isOver =
        segment ->
            lanes.stream().mapToLong(lane -> lane.index().bytesFrom(segment)).sum()
                > settings.retentionBytes();
    if (settings.retentionBytes() == Long.MAX_VALUE || !isOver.test(0)) {
      return 0;
    }
    int low = 0;
    for (int high = context.replica().archive().latest().nextSegment(); low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (isOver.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /**
   * A child treats a missing parent as finished, so ancestors must be retired first. Also, the
   * metadata must know the lane's successors, and no producer may still have an append to it in
   * doubt.
   */
  private boolean mayRetire(Lane lane, TopicSettings settings, long now) {
    Lineage lineage = context.metadata().lineage();
    long windowStart = context.lanes().deduplication().windowStartMillis();
    return lane.isSpent()
        && lane.lastStampMillis() < windowStart
        && lineage.sealOf(lane.id()).isPresent()
        && lane.info().parents().stream().noneMatch(lineage::hasLane)
        && lane.seal().orElseThrow().timeMillis() < windowStart
        && (lane.end() > 0
            || expiry.isAskedToExpire(lane)
            || now - lane.sealedUptimeMillis() > settings.retentionMillis());
  }

  private void closeSegment() {
    context.replica().closeSegment();
    context.proposals().want();
  }
}
