package dev.braid.history;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The lanes of a running cluster that may hold a query's messages, and the offsets to read. */
public final class LiveLanes {
  static final int CONCURRENT_CALLS = 8;
  private static final int MOST_ROUNDS = 50;
  private static final Duration FROZEN_PAUSE = Duration.ofMillis(100);

  /** One lane, as its leader described it. */
  public record Located(LaneInfo lane, LaneExtent extent) {
    public long id() {
      return lane.id();
    }
  }

  private final Admin admin;
  private final Query query;
  private final Range range;
  private final long clusterId;
  private final TopicInfo topic;
  private final Map<Long, Located> located = new HashMap<>();
  private final Map<Long, LaneInfo> asked = new HashMap<>();

  /** The lanes that are known to have no wanted position. */
  private final Set<Long> unwanted = new HashSet<>();

  /** Asks each lane's leader. What the lanes then hold is a prefix of every sub-key. */
  public LiveLanes(Admin admin, String topicName, Query query) {
    ClusterView view = admin.cluster(); // An old directory may give the name to another topic.
    this.admin = admin;
    this.query = query;
    this.range = query.range();
    this.clusterId = view.clusterId();
    this.topic =
        view.topic(topicName)
            .orElseThrow(
                () -> new IllegalArgumentException("there is no topic '" + topicName + "'"));
    List<LaneInfo> next = view.lanes().stream().filter(this::isNew).toList();
    for (int round = 0; !next.isEmpty() && round < MOST_ROUNDS; round++) {
      next.stream()
          .gather(Gatherers.mapConcurrent(CONCURRENT_CALLS, it -> Map.entry(it.id(), locate(it))))
          .forEach(it -> located.compute(it.getKey(), (_, _) -> it.getValue().orElse(null)));
      next = unsettled();
      if (next.isEmpty() && hasUnknownParent()) {
        next = admin.cluster().lanes().stream().filter(this::isNew).toList();
      } else if (next.isEmpty() && !frozen().isEmpty()) {
        LockSupport.parkNanos(FROZEN_PAUSE.toNanos());
        next = frozen();
      }
    }
    if (!next.isEmpty() || !ownEveryPosition() || hasUnknownParent()) {
      throw new IllegalStateException(
          "the nodes do not agree on the lanes of topic '" + topicName + "': try again");
    }
  }

  private boolean isNew(LaneInfo lane) {
    if (lane.topic() != topic.id() || !lane.range().overlaps(range)) {
      unwanted.add(lane.id());
      return false;
    }
    return asked.putIfAbsent(lane.id(), lane) == null;
  }

  /** Empty if it has been retired. */
  private Optional<Located> locate(LaneInfo lane) {
    return extentOf(lane.id()).map(extent -> new Located(lane, extent));
  }

  private Optional<LaneExtent> extentOf(long lane) {
    return unlessExpired(() -> admin.locateTimes(lane, query.fromMillis(), query.toMillis()));
  }

  /**
   * Children that the directory lacked; and lanes that were open when they were asked, though a
   * later lane has their positions. Those may have grown since, which would leave a gap.
   */
  private List<LaneInfo> unsettled() {
    Set<Long> parents = parents();
    List<LaneInfo> children =
        located.values().stream()
            .flatMap(it -> it.extent.children().stream())
            .filter(this::isNew)
            .toList();
    Stream<LaneInfo> overtaken =
        located.values().stream()
            .filter(it -> it.extent.children().isEmpty())
            .filter(
                it ->
                    (!it.extent.closed() && parents.contains(it.id()))
                        || children.stream()
                            .anyMatch(child -> child.range().overlaps(it.lane.range())))
            .map(Located::lane);
    return Stream.concat(children.stream(), overtaken).toList();
  }

  /**
   * A retired lane names no children, so an old directory may hide lanes that come between it and
   * one that was found by way of a merge. Only a parent's own log can say that it is retired too.
   */
  private boolean hasUnknownParent() {
    List<LaneInfo> retired = asked.values().stream().filter(it -> isAbsent(it.id())).toList();
    return located.values().stream()
        .filter(child -> retired.stream().anyMatch(it -> it.range().overlaps(child.lane.range())))
        .filter(this::lacksAParent)
        .flatMap(child -> child.lane.parents().stream())
        .filter(parent -> !asked.containsKey(parent) && !unwanted.contains(parent))
        .distinct()
        .anyMatch(parent -> extentOf(parent).isPresent());
  }

  /** Their merge may have been decided, and its child have messages, before they hear of it. */
  private List<LaneInfo> frozen() {
    Set<Long> parents = parents();
    return located.values().stream()
        .filter(it -> it.extent.closed() && it.extent.children().isEmpty())
        .filter(it -> !parents.contains(it.id()))
        .map(Located::lane)
        .toList();
  }

  private Set<Long> parents() {
    return located.values().stream()
        .flatMap(it -> it.lane.parents().stream())
        .collect(Collectors.toSet());
  }

  /** They do not if the directory was so old that it named only retired lanes. */
  private boolean ownEveryPosition() {
    long owned = range.start();
    for (Range each :
        located.values().stream()
            .filter(it -> it.extent.children().isEmpty())
            .map(it -> it.lane.range())
            .sorted(Comparator.comparingLong(Range::start))
            .toList()) {
      owned = each.start() <= owned ? Math.max(owned, each.end()) : owned;
    }
    return owned >= range.end();
  }

  public long clusterId() {
    return clusterId;
  }

  public TopicInfo topic() {
    return topic;
  }

  public List<Located> parentsFirst() {
    return located.values().stream()
        .sorted(Comparator.comparing(Located::lane, LaneInfo.PARENTS_FIRST))
        .toList();
  }

  /** Whether retention has removed a lane, or it has no wanted position. */
  boolean isAbsent(long lane) {
    return !located.containsKey(lane);
  }

  /** Those that these lanes name. */
  Stream<Long> absentAncestors() {
    Stream<Long> earlier =
        located.values().stream()
            .flatMap(it -> it.extent.earlier().orElse(List.of()).stream())
            .map(LaneExtent.Earlier::lane);
    return Stream.concat(parents().stream(), earlier).filter(this::isAbsent);
  }

  /** By lane, where retired ancestors with wanted positions ended, as far as these lanes know. */
  Map<Long, Long> retiredEnds() {
    Map<Long, Long> ends = new HashMap<>();
    for (Located child : located.values()) {
      if (child.extent.earlier().isPresent() && lacksAParent(child)) {
        List<LaneExtent.Earlier> withMessages = child.extent.earlier().orElseThrow();
        nearestAncestors(child).forEach(it -> ends.merge(it.lane(), it.end(), Math::max));
        child.lane.parents().stream()
            .filter(parent -> withMessages.stream().noneMatch(it -> it.lane() == parent))
            .forEach(parent -> ends.putIfAbsent(parent, 0L));
      }
    }
    ends.keySet().removeAll(located.keySet());
    return ends;
  }

  /**
   * Its nearest ancestors that had messages, each with the wanted positions at which it may be
   * that. A merge of format 5 also names those that only one of its empty parents is nearest to.
   */
  List<LaneExtent.Earlier> nearestAncestors(Located child) {
    Range wanted = rangeIn(child);
    List<LaneExtent.Earlier> named =
        child.extent.earlier().orElse(List.of()).stream()
            .filter(it -> it.range().overlaps(wanted))
            .map(it -> new LaneExtent.Earlier(it.lane(), it.range().intersect(wanted), it.end()))
            .toList();
    List<LaneExtent.Earlier> parents =
        named.stream().filter(it -> child.lane.parents().contains(it.lane())).toList();
    return named.stream()
        .filter(
            it ->
                parents.contains(it)
                    || widthWithin(it.range(), parents.stream().map(LaneExtent.Earlier::range))
                        < it.range().width())
        .toList();
  }

  /** By lane, where the retired ancestors that these lanes name ended, unless they are parents. */
  Map<Long, Long> distantEnds() {
    Set<Long> parents = parents();
    return located.values().stream()
        .flatMap(it -> it.extent.earlier().orElse(List.of()).stream())
        .filter(it -> isAbsent(it.lane()) && !parents.contains(it.lane()))
        .collect(Collectors.toMap(LaneExtent.Earlier::lane, LaneExtent.Earlier::end, Math::max));
  }

  private static long widthWithin(Range range, Stream<Range> disjoint) {
    return disjoint.filter(range::overlaps).mapToLong(it -> it.intersect(range).width()).sum();
  }

  /** Retired parents of which some child does not know where they ended. */
  Stream<Long> retiredWithNoEnd() {
    return located.values().stream()
        .filter(it -> it.extent.earlier().isEmpty())
        .flatMap(it -> it.lane.parents().stream())
        .filter(this::isAbsent);
  }

  /** No later message will have an earlier time of day. Empty before format 5. */
  public OptionalLong timeMillis() {
    return located.values().stream()
        .filter(it -> it.extent.children().isEmpty() && it.extent.timeMillis() > 0)
        .mapToLong(it -> it.extent.timeMillis())
        .min();
  }

  public Copies copies() {
    return new Copies(admin, this);
  }

  /** Whether some of a lane's wanted positions were in a parent that retention has removed. */
  boolean lacksAParent(Located child) {
    Range wanted = rangeIn(child);
    Stream<Range> present =
        child.lane.parents().stream()
            .filter(it -> !isAbsent(it))
            .map(it -> located.get(it).lane.range());
    return !child.lane.parents().isEmpty() && widthWithin(wanted, present) < wanted.width();
  }

  /** The time of day up to which retention may have dropped wanted messages; or 0. */
  public long droppedMillis() {
    long millis = located.values().stream().mapToLong(this::droppedMillis).max().orElse(0);
    return millis < query.fromMillis() ? 0 : millis;
  }

  /** The same of one lane and its retired parents, whatever the query's times. */
  public long droppedMillis(Located lane) {
    return Math.max(
        lane.extent.start() > 0 ? lane.extent.droppedMillis() : 0,
        lacksAParent(lane) ? lane.extent.bornMillis() : 0);
  }

  /** Throws if a lane has lost any of what the bookmark has passed, or has gone on past its end. */
  void requireHistoryOf(Bookmark bookmark) {
    if (!bookmark.isOf(clusterId, topic.id())) {
      return;
    }
    requireNoneReopened(bookmark);
    bookmark
        .claims()
        .filter(it -> !isAbsent(it.lane()))
        .filter(it -> !it.isIn(located.get(it.lane()).extent))
        // An archive may have come further since the lane was asked.
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_CALLS, it -> Map.entry(it, locate(located.get(it.lane()).lane))))
        .forEach(it -> it.getValue().ifPresent(now -> require(it.getKey(), now.extent)));
  }

  private void requireNoneReopened(Bookmark bookmark) {
    Map<Long, Long> ends = retiredEnds();
    bookmark.lowGuesses(distantEnds()).forEach(it -> ends.remove(it.lane()));
    Stream<Long> changed =
        bookmark
            .claims()
            .filter(it -> ends.containsKey(it.lane()))
            .filter(it -> !it.fits(ends.get(it.lane())) || endsOtherwise(it))
            .map(StampedOffset::lane);
    // A child may not know its parent's end. But only a seal finishes a read with no last time.
    Stream<Long> open =
        located.values().stream()
            .filter(it -> !it.extent.closed() && query.toMillis() == Query.ALL.toMillis())
            .map(Located::id)
            .filter(bookmark::isFinishedWith);
    // A retired lane has left no stamps, so an equal end proves nothing.
    Stream<Long> sealedAgain =
        located.values().stream()
            .filter(this::lacksAParent)
            .flatMap(
                child ->
                    child.lane.parents().stream()
                        .filter(it -> isAbsent(it) && bookmark.hasPassedAnotherSeal(it, child)));
    Optional<Long> reopened = Stream.concat(Stream.concat(changed, open), sealedAgain).findFirst();
    if (reopened.isPresent()) {
      throw goneBack(reopened.get(), "other messages");
    }
  }

  /** Whether a retired lane had another last message, at the same offset. */
  private boolean endsOtherwise(StampedOffset passed) {
    return located.values().stream()
        .flatMap(it -> it.extent.earlier().orElse(List.of()).stream())
        .filter(it -> it.lane() == passed.lane() && it.end() == passed.next())
        .anyMatch(it -> passed.contradicts(List.of(new HistoryStamp(it.end() - 1, it.stamp()))));
  }

  private static void require(StampedOffset passed, LaneExtent extent) {
    if (!passed.isIn(extent)) {
      var refusal = goneBack(passed.lane(), "other messages below offset " + passed.next());
      throw HistoryStamps.isFoldedAt(extent.history(), passed.next() - 1)
          ? new IllegalStateException(
              "either too many leaders have written since to tell, or " + refusal.getMessage())
          : refusal;
    }
  }

  private static IllegalStateException goneBack(long lane, String what) {
    return new IllegalStateException(
        "the cluster has gone back, so lane "
            + lane
            + " may have "
            + what
            + " than were read or archived. Read it again with a new bookmark, and with --archive"
            + " ''");
  }

  Range rangeIn(Located lane) {
    return lane.lane.range().intersect(range);
  }

  /** The next wanted positions between two offsets. Empty if retention has dropped the first. */
  public Optional<Page> search(Located lane, long from, long to) {
    Optional<Page> page = unlessExpired(() -> admin.searchLane(lane.id(), range, from, to));
    if (page.isPresent() && page.get().to() <= from) {
      throw new IllegalStateException(
          "the node that leads lane "
              + lane.id()
              + " has yet to reach offset "
              + from
              + ": try again");
    }
    page.ifPresent(it -> require(StampedOffset.of(it.lane(), it.to(), it.history()), lane.extent));
    return page;
  }

  /** The first offset that the lane still has; or {@link Offsets#FINISHED}, if it is retired. */
  long startNow(Located lane) {
    return locate(lane.lane).map(it -> it.extent.start()).orElse(Offsets.FINISHED);
  }

  /** Asks again. Only the heirs of a retired lane know when it ended. */
  long droppedMillisNow(Located lane) {
    return locate(lane.lane)
        .map(this::droppedMillis)
        .orElseGet(() -> new LiveLanes(admin, topic.name(), query).droppedMillis());
  }

  static <T> Optional<T> unlessExpired(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (BraidException e) {
      if (e.code() != Problem.Code.OVERTAKEN) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
