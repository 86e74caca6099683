package dev.braid.broker.lead;

import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Run;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Drops the messages that every group has read and the topic no longer keeps, and then their lanes.
 *
 * <p>It goes by what the log has committed: groups and settings by its catalog, and ages by its
 * uptime. The controller does not confirm a new group or a longer retention until that catalog has
 * it.
 */
final class Retention {
  private static final long MAX_OPEN_MILLIS = 3_600_000;

  /** How long files that retention has freed may wait for the checkpoint that deletes them. */
  private static final long FREE_AFTER_NANOS = 5 * Clock.SECOND;

  private final Term term;
  private final Expiry expiry;
  private long freeAt = Long.MAX_VALUE;

  Retention(Term term, Expiry expiry) {
    this.term = term;
    this.expiry = expiry;
  }

  /** At this uptime of the log. */
  void tick(long now) {
    Command.Adopt catalog = term.lanes().catalog();
    // A change that is on its way may keep more, so it is worth waiting for.
    if (catalog.version() >= term.directory().catalogVersion()) {
      Map<Integer, List<Lane>> byTopic =
          term.lanes().all().stream()
              .filter(lane -> lane.birth().knownVersion() <= catalog.version())
              .collect(
                  Collectors.groupingBy(
                      lane -> lane.info().topic(), TreeMap::new, Collectors.toList()));
      byTopic.forEach(
          (topic, lanes) ->
              catalog.topic(topic).ifPresent(info -> retain(info.settings(), lanes, now)));
    }
    expiry.prune();
    if (term.replica().oldestSegment() < oldestNeeded()) {
      freeSoon(); // Perhaps an earlier leader trimmed it.
    }
    if (term.nanos() >= freeAt
        || (freeAt != Long.MAX_VALUE && term.replica().availableBytes() == 0)) {
      freeAt = Long.MAX_VALUE;
      closeSegment();
    }
  }

  /** The segment that closed last is always kept. */
  private int oldestNeeded() {
    return term.lanes().all().stream()
        .flatMap(lane -> lane.index().runs().stream().limit(1))
        .map(Run.Summary::segment)
        .reduce(term.replica().openSegment() - 1, Math::min);
  }

  private void retain(TopicSettings settings, List<Lane> lanes, long now) {
    int lastOversize = lastSegmentOverSize(settings, lanes);
    int openSegment = term.replica().openSegment();
    for (Lane lane : lanes) {
      long trimTo = 0;
      long readByAll = lane.readByAll();
      int lastUnwanted = expiry.isDoomed(lane) ? openSegment : lastOversize;
      for (Run.Summary run : lane.index().runs()) {
        if (run.segment() >= openSegment) {
          if (now - run.firstUptimeMillis() > Math.min(settings.retentionMillis(), MAX_OPEN_MILLIS)
              || run.segment() <= lastUnwanted) {
            closeSegment();
          }
        } else if (run.endOffset() <= readByAll
            && (hasExpired(run, settings, now) || run.segment() <= lastUnwanted)) {
          trimTo = run.endOffset();
        }
      }
      boolean cleared = (trimTo > 0 || expiry.isDoomed(lane)) && expiry.clearParents(lane);
      if (trimTo > 0 && cleared) {
        term.mark("lane.trimmed");
        term.proposals().add(new Command.Trim(lane.id(), trimTo, term.lanes().catalog().version()));
        freeSoon();
      } else if (mayRetire(lane, settings, now)) {
        term.mark("lane.retired");
        term.proposals().add(new Command.Retire(lane.id()));
      }
    }
  }

  private boolean hasExpired(Run.Summary run, TopicSettings settings, long now) {
    return now - run.lastUptimeMillis() > settings.retentionMillis();
  }

  /**
   * The newest segment that does not fit in the topic's size along with all those after it; or 0.
   */
  private static int lastSegmentOverSize(TopicSettings settings, List<Lane> lanes) {
    if (settings.retentionBytes() == Long.MAX_VALUE) {
      return 0;
    }
    TreeMap<Integer, Long> bySegment = new TreeMap<>();
    lanes.forEach(
        lane ->
            lane.index()
                .runs()
                .forEach(run -> bySegment.merge(run.segment(), run.bytes(), Long::sum)));
    long total = 0;
    for (Map.Entry<Integer, Long> segment : bySegment.reversed().entrySet()) {
      total += segment.getValue();
      if (total > settings.retentionBytes()) {
        return segment.getKey();
      }
    }
    return 0;
  }

  /**
   * A child takes a parent that is gone as finished, so ancestors must go first. The directory must
   * know its successors, and no producer may still be in doubt about it.
   */
  private boolean mayRetire(Lane lane, TopicSettings settings, long now) {
    Lineage lineage = term.directory().lineage();
    return lane.isSpent()
        && lane.lastStampMillis() < term.lanes().forgottenBeforeMillis()
        && lineage.sealOf(lane.id()).isPresent()
        && lane.info().parents().stream().noneMatch(lineage::hasLane)
        && lane.seal().orElseThrow().timeMillis() < term.lanes().forgottenBeforeMillis()
        && (lane.end() > 0
            || expiry.isDoomed(lane)
            || now - lane.sealedUptimeMillis() > settings.retentionMillis());
  }

  void freeSoon() {
    freeAt = Math.min(freeAt, term.nanos() + FREE_AFTER_NANOS);
  }

  private void closeSegment() {
    term.replica().closeSegment();
    term.proposals().want();
  }
}
