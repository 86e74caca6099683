package dev.braid.broker.lead;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Directory;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Run;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A leader's housekeeping: it adopts the directory's topics and groups, and applies retention. */
public final class Keeper {
  private static final long MAX_OPEN_MILLIS = 3_600_000;

  /** How long files that retention has freed may wait for the checkpoint that deletes them. */
  private static final long FREE_AFTER_NANOS = 5 * Clock.SECOND;

  private final Term term;
  private final Expiry expiry;
  private long adopting;
  private long freeAt = Long.MAX_VALUE;

  public Keeper(Term term) {
    this.term = term;
    this.expiry = new Expiry(term);
  }

  public Expiry expiry() {
    return expiry;
  }

  public void adopt() {
    Directory directory = term.directory();
    Command.Adopt adopted = term.lanes().catalog();
    if (directory.catalogVersion() > Math.max(adopting, adopted.version())) {
      adopting = directory.catalogVersion();
      List<LaneInfo> starting =
          directory.lanes().stream()
              .filter(
                  lane ->
                      lane.log() == term.log()
                          && lane.parents().isEmpty()
                          && lane.topic() > adopted.lastId())
              .toList();
      List<Integer> topics = directory.topics().stream().map(TopicInfo::id).toList();
      boolean deletes =
          term.lanes().all().stream()
              .anyMatch(
                  lane ->
                      lane.info().topic() <= directory.lastId()
                          && !topics.contains(lane.info().topic()));
      term.proposals()
          .hurry(
              new Command.Adopt(
                  adopting, directory.lastId(), topics, List.copyOf(directory.groups()), starting),
              result -> {});
      if (deletes) {
        freeSoon();
      }
    }
  }

  public void tick() {
    long now = term.logMillis();
    long window = term.tuning().producerWindowMillis();
    if (!term.lanes().all().isEmpty()
        && now - term.lanes().forgottenBeforeMillis() > window + window / 4) {
      term.proposals().add(new Command.Forget(now - window));
    }
    // A group that the log has yet to adopt must not lose what it has yet to read.
    if (term.lanes().catalog().version() >= term.directory().catalogVersion()) {
      Map<Integer, List<Lane>> byTopic =
          term.lanes().all().stream()
              .collect(
                  Collectors.groupingBy(
                      lane -> lane.info().topic(), TreeMap::new, Collectors.toList()));
      byTopic.forEach(
          (topic, lanes) ->
              term.directory().topic(topic).ifPresent(info -> retain(info.settings(), lanes, now)));
    }
    expiry.prune();
    if (term.nanos() >= freeAt || (freeAt != Long.MAX_VALUE && term.node().isDiskFull())) {
      freeAt = Long.MAX_VALUE;
      closeSegment();
    }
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
          if (now - run.firstMillis() > Math.min(settings.retentionMillis(), MAX_OPEN_MILLIS)
              || run.segment() <= lastUnwanted) {
            closeSegment();
          }
        } else if (run.endOffset() <= readByAll
            && (now - run.lastMillis() > settings.retentionMillis()
                || run.segment() <= lastUnwanted)) {
          trimTo = run.endOffset();
        }
      }
      boolean cleared = (trimTo > 0 || expiry.isDoomed(lane)) && expiry.clearParents(lane);
      if (trimTo > 0 && cleared) {
        term.mark("lane.trimmed");
        term.proposals().add(new Command.Trim(lane.id(), trimTo));
        freeSoon();
      } else if (mayRetire(lane, settings, now)) {
        term.mark("lane.retired");
        term.proposals().add(new Command.Retire(lane.id()));
      }
    }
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
    Directory directory = term.directory();
    return lane.isSpent()
        && lane.sequences().isEmpty()
        && directory.sealOf(lane.id()).isPresent()
        && lane.info().parents().stream().noneMatch(directory::hasLane)
        && lane.seal().orElseThrow().timeMillis()
            < Math.min(
                term.lanes().forgottenBeforeMillis(),
                now - (lane.end() == 0 && !expiry.isDoomed(lane) ? settings.retentionMillis() : 0));
  }

  private void freeSoon() {
    freeAt = Math.min(freeAt, term.nanos() + FREE_AFTER_NANOS);
  }

  private void closeSegment() {
    term.replica().closeSegment();
    term.proposals().want();
  }

  /** What this log knows that the directory does not. */
  public Stream<Change> news() {
    Directory directory = term.directory();
    Stream<Change> sealed =
        term.lanes().all().stream()
            .filter(lane -> lane.isSealed() && directory.isOpen(lane.id()))
            .map(lane -> new Change.LanesSealed(lane.seal().orElseThrow()));
    Stream<Change> retired =
        directory.sealedLanes().stream()
            .filter(lane -> Ids.logOf(lane) == term.log() && term.lanes().isGone(lane))
            .map(Change.LaneRetired::new);
    return Stream.concat(sealed, retired);
  }
}
