package dev.braid.broker.retention;

import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.lane.Catalog;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Run;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.PageReader;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drops the messages that every group has read and the topic no longer keeps, and then their lanes.
 *
 * <p>It goes by what the log has committed: groups and settings by its catalog, and ages by its
 * uptime. The controller does not confirm a new group or a longer retention until that catalog has
 * it.
 */
final class Retention {
  /** A run expires whole, so its first message may outlive the topic's retention by this much. */
  private static final long MAX_OPEN_MILLIS = 300_000;

  /** The most lanes that one review trims. The next begins as soon as those are committed. */
  private static final int TRIMS_PER_REVIEW = 256;

  private final LeaderContext context;
  private final Expiry expiry;
  private final LongSupplier adopting;
  private final PageReader reader;
  private int trimsUnderWay;
  private boolean trimmed;

  Retention(LeaderContext context, Expiry expiry, LongSupplier adopting) {
    this.adopting = adopting;
    this.context = context;
    this.expiry = expiry;
    this.reader = new PageReader(context.replica());
  }

  void tick() {
    expiry.prune();
    if (context.lanes().openSegment().holdsDeleted()) {
      closeSegment();
    }
    review();
  }

  private void review() {
    Catalog catalog = context.lanes().catalog();
    if (trimsUnderWay > 0) {
      return;
    }
    trimmed = false;
    long now = context.clock().now().uptimeMillis();
    Map<Integer, List<Lane>> byTopic =
        context.lanes().all().stream()
            .filter(lane -> lane.birth().knownVersion() <= catalog.version())
            // A change that is on its way may keep more, so it is worth waiting for.
            .filter(
                lane -> context.metadata().topicVersion(lane.info().topic()) <= catalog.version())
            .collect(
                Collectors.groupingBy(
                    lane -> lane.info().topic(), TreeMap::new, Collectors.toList()));
    Set<Long> kept = new HashSet<>();
    byTopic.forEach(
        (topic, lanes) ->
            catalog.topic(topic).ifPresent(info -> retain(info.settings(), lanes, now, kept)));
    if (canRetireDescendants()) {
      expiry.keep(kept);
    }
  }

  /** Those of a lane that is kept. An earlier format has no message that would tell them. */
  private boolean canRetireDescendants() {
    return context.node().format().get() >= Lane.RESEALED_FORMAT;
  }

  Stream<NodeReport.Notice> notices() {
    String text =
        "a rollback reopened lane %d. Its descendants cannot be retired in this format, and a node"
            + " of the last release may hide its later messages from bookmarks. Upgrade every node,"
            + " and run 'braid cluster upgrade'";
    return canRetireDescendants()
        ? Stream.empty()
        : context.lanes().all().stream()
            .filter(Lane::keepsParked)
            .limit(1)
            .map(it -> new NodeReport.Notice(true, text.formatted(it.id())));
  }

  private void retain(TopicSettings settings, List<Lane> lanes, long now, Set<Long> kept) {
    int lastOversize = lastSegmentOverSize(settings, lanes);
    long mostOpenMillis = Math.min(settings.retentionMillis(), MAX_OPEN_MILLIS);
    for (Lane lane : lanes) {
      int lastUnwanted = expiry.isDoomed(lane) ? Integer.MAX_VALUE : lastOversize;
      lane.index()
          .openRun()
          .filter(
              run ->
                  now - run.firstUptimeMillis() > mostOpenMillis || run.segment() <= lastUnwanted)
          .ifPresent(_ -> closeSegment());
      long limit = Math.min(lane.keptFrom(), lane.index().closedEnd());
      Predicate<Run.Summary> mayDrop =
          run ->
              run.endOffset() <= limit
                  && (hasExpired(run, settings, lane.agedUntil(now))
                      || run.segment() <= lastUnwanted);
      boolean due = lane.index().oldestClosed().filter(mayDrop).isPresent();
      boolean cleared = (due || expiry.isDoomed(lane)) && expiry.clearParents(lane);
      if (due && cleared && trimsUnderWay < TRIMS_PER_REVIEW) {
        trim(lane, mayDrop);
      } else if (lane.keepsParked() && mayRetire(lane, settings, now)) {
        // Its children may be of another history, so only its record tells a reader how it ended.
        kept.add(lane.id());
      } else if (mayRetire(lane, settings, now)) {
        context.mark("lane.retired");
        context.proposals().add(new Command.Retire(lane.id()));
      }
    }
  }

  /** Drops the oldest runs that pass a test. Only the disk may know which is the first to stay. */
  private void trim(Lane lane, Predicate<Run.Summary> mayDrop) {
    trimsUnderWay++;
    long version = context.lanes().catalog().version();
    if (lane.index().newestClosed().filter(mayDrop).isPresent()) {
      propose(lane, lane.index().closedEnd(), Optional.empty(), version);
      return;
    }
    reader.findRun(
        lane,
        mayDrop.negate(),
        read -> {
          Optional<Run.Summary> next = read.found();
          if (next.isPresent() && !context.isOver()) {
            propose(lane, next.get().firstOffset(), next, version);
          } else {
            onTrimEnded(false);
          }
        });
  }

  /** It will be applied behind the last adoption that was proposed. */
  private void propose(Lane lane, long offset, Optional<Run.Summary> next, long decided) {
    long proposed = Math.max(decided, adopting.getAsLong());
    long version = expiry.holdsUpTo(lane, decided, proposed) ? proposed : decided;
    var trim = new Command.Trim(lane.id(), offset, next, version);
    context.mark("lane.trimmed");
    context.proposals().hurry(trim, result -> onTrimEnded(result != 0));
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
   * A child takes a parent that is gone as finished, so ancestors must go first. The metadata must
   * know its successors, and no producer may still be in doubt about it.
   */
  private boolean mayRetire(Lane lane, TopicSettings settings, long now) {
    Lineage lineage = context.metadata().lineage();
    return context.lanes().mayRetire(lane)
        && lane.lastStampMillis() < context.lanes().forgottenBeforeMillis()
        && lineage.sealOf(lane.id()).isPresent()
        && lane.info().parents().stream()
            .filter(id -> !expiry.isKept(id))
            .noneMatch(id -> lineage.hasLane(id) && !lineage.isReused(id, lane.info()))
        && lane.seal().orElseThrow().timeMillis() < context.lanes().forgottenBeforeMillis()
        && (lane.end() > 0
            || expiry.isDoomed(lane)
            || now - lane.sealedUptimeMillis() > settings.retentionMillis());
  }

  private void closeSegment() {
    context.replica().closeSegment();
    context.proposals().want();
  }
}
