package dev.braid.archive.write;

import dev.braid.archive.format.Identity;
import dev.braid.archive.format.TopicState;
import dev.braid.client.Admin;
import dev.braid.history.CopyKind;
import dev.braid.history.Offsets;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the cluster said of a topic at about one moment, and what a manifest takes from that. */
final class Observation {
  /**
   * A lane is remembered for this many manifests after it is retired, which is at least half a day.
   */
  static final long REMEMBER_MANIFESTS = 150_000;

  private final ClusterView view;
  private final TopicInfo topic;
  private final List<NodeReport.OfLane> lanes;
  private final Set<Long> listed;
  private final long beganNanos;

  /** The groups that are proved to be mirrors'. */
  private final Set<Integer> mirrors;

  Observation(long beganNanos, ClusterView view, TopicInfo topic, List<NodeReport.OfLane> lanes) {
    this(beganNanos, view, topic, lanes, Set.of());
  }

  private Observation(
      long beganNanos,
      ClusterView view,
      TopicInfo topic,
      List<NodeReport.OfLane> lanes,
      Set<Integer> mirrors) {
    this.mirrors = mirrors;
    this.beganNanos = beganNanos;
    this.view = view;
    this.topic = topic;
    this.lanes = lanes;
    this.listed =
        view.lanes().stream()
            .filter(it -> it.topic() == topic.id())
            .map(LaneInfo::id)
            .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Empty if the node that answers does not know the topic. */
  static Optional<Observation> take(Admin admin, Identity identity) {
    ClusterView seeds = admin.cachedCluster();
    long began = System.nanoTime();
    List<NodeReport> reports = admin.inspect(seeds);
    // A seed that is cut off from its peers answers from an old directory.
    Optional<ClusterView> newer =
        reports.stream()
            .filter(it -> it.directoryVersion() > seeds.version())
            .max(Comparator.comparingLong(NodeReport::directoryVersion))
            .map(it -> admin.cachedCluster(seeds, it.node()));
    ClusterView view = newer.orElse(seeds);
    return view.topics().stream()
        .filter(it -> it.id() == identity.topic() && view.clusterId() == identity.clusterId())
        .findAny()
        .map(topic -> of(began, view, topic, newer.map(admin::inspect).orElse(reports)));
  }

  static Observation take(Admin admin, ClusterView view, TopicInfo topic) {
    return of(System.nanoTime(), view, topic, admin.inspect(view));
  }

  private static Observation of(
      long beganNanos, ClusterView view, TopicInfo topic, List<NodeReport> reports) {
    return new Observation(
        beganNanos,
        view,
        topic,
        reports.stream()
            .flatMap(it -> it.lanes().stream())
            .filter(it -> it.topic() == topic.id())
            .toList(),
        CopyKind.withMirrorsCopiers(reports));
  }

  boolean beganAfter(long nanos) {
    return beganNanos - nanos > 0;
  }

  /** A group that has parked sub-keys, or may have. */
  Optional<GroupInfo> parking() {
    return groups()
        .filter(
            it ->
                mayHideParked(it)
                    || cursorsOf(it).stream().anyMatch(cursor -> !cursor.parked().isEmpty()))
        .findFirst();
  }

  /** The state for a manifest. Lanes that are long retired are dropped, from the offsets too. */
  TopicState update(TopicState before, Offsets archived, long manifest) {
    if (view.version() < before.version()) {
      return before;
    }
    Map<Long, Long> since = new HashMap<>();
    before.unlisted().forEach(it -> since.put(it.lane(), it.sinceManifest()));
    boolean complete = isComplete();
    List<TopicState.Unlisted> unlisted =
        archived.lanes().stream()
            .filter(lane -> !listed.contains(lane))
            .map(lane -> new TopicState.Unlisted(lane, since.getOrDefault(lane, manifest)))
            .filter(
                it ->
                    manifest - it.sinceManifest() < REMEMBER_MANIFESTS
                        || !complete
                        || isReported(it.lane()))
            .toList();
    // A group has not handled all that has expired, so a lane waits until its heirs have been seen.
    Set<Long> live = new TreeSet<>(listed);
    if (groups().anyMatch(this::mayHideParked)) {
      live.addAll(before.listed());
    }
    Set<Long> kept = new HashSet<>(live);
    unlisted.forEach(it -> kept.add(it.lane()));
    archived.retain(kept);

    // A switch deletes the old site's groups, and retention there then drops what they were owed.
    boolean isFenced = topic.role() == TopicRole.FENCED;
    Offsets expired = isFenced ? Offsets.of(before.expired()) : expiredSince(before, live);
    expired.retain(kept);
    List<TopicState.Group> groups =
        groups()
            .filter(it -> !isFenced || !wasAMirrors(it, before))
            .map(
                it ->
                    update(
                        it,
                        before.groups().stream().filter(old -> old.id() == it.id()).findAny(),
                        kept))
            .collect(Collectors.toCollection(ArrayList::new));
    if (isFenced) {
      before.groups().stream()
          .filter(old -> groups().noneMatch(it -> it.name().equals(old.name())))
          .forEach(groups::add);
    }
    return new TopicState(
        view.version(),
        topic.startingLanes(),
        topic.settings(),
        List.copyOf(live),
        unlisted,
        expired.rows(),
        groups);
  }

  /**
   * A lane that the metadata no longer lists is retired, unless the controller had only lost it.
   */
  private Offsets expiredSince(TopicState before, Set<Long> live) {
    Set<Long> present = new HashSet<>(reported());
    present.addAll(live);
    Offsets expired =
        Offsets.of(
            before.expired().stream()
                .filter(it -> it.offset() != Offsets.FINISHED || !present.contains(it.lane()))
                .toList());
    Set<Long> doubtful =
        groups().flatMap(it -> mayHavePassedOn(it).stream()).collect(Collectors.toSet());
    lanes.stream()
        .filter(it -> !doubtful.contains(it.lane()))
        .forEach(it -> expired.raise(it.lane(), Range.ALL, it.startOffset()));
    before.listed().stream()
        .filter(lane -> !present.contains(lane))
        .forEach(retired -> expired.raise(retired, Range.ALL, Offsets.FINISHED));
    return expired;
  }

  /**
   * A parked sub-key passes from a lane to its child, and their leaders answer at different
   * moments. So it counts as parked until all have answered, with none waiting for a parent.
   */
  private TopicState.Group update(
      GroupInfo group, Optional<TopicState.Group> before, Set<Long> kept) {
    List<NodeReport.OfCursor> cursors = cursorsOf(group);
    Set<Long> parked = new TreeSet<>();
    cursors.forEach(cursor -> cursor.parked().forEach(it -> parked.add(it.subKey().position())));
    if (!isCompleteFor(group) || cursors.stream().anyMatch(it -> !it.waitingFor().isEmpty())) {
      before.ifPresent(it -> parked.addAll(it.parked()));
    }
    Set<Long> doubtful = mayHavePassedOn(group);
    Offsets handled = Offsets.of(before.map(TopicState.Group::handled).orElse(List.of()));
    var wasParked = new TreeSet<>(before.map(TopicState.Group::parked).orElse(List.of()));
    for (NodeReport.OfLane lane : lanes) {
      // A release takes a slice back, for the messages that had not reached the dead letters.
      for (var slice : cursorOf(group, lane).flatMap(it -> it.slices().stream()).toList()) {
        wasParked.subSet(slice.range().start(), slice.range().end()).stream()
            .filter(position -> slice.offset() < handled.at(lane.lane(), position))
            .forEach(parked::add);
      }
      cursorOf(group, lane)
          .flatMap(cursor -> cursor.slices().stream())
          .filter(slice -> slice.offset() < lane.endOffset() || !doubtful.contains(lane.lane()))
          .forEach(slice -> handled.raise(lane.lane(), slice.range(), slice.offset()));
    }
    handled.retain(kept);
    return new TopicState.Group(
        group.id(),
        group.name(),
        group.settings().strict(),
        group.passesStuck(),
        group.hold(),
        group
            .deadLetters()
            .map(it -> new TopicState.DeadLetters(nameOf(it, before), it.attempts())),
        handled.rows(),
        List.copyOf(parked));
  }

  /** The sealed lanes whose heirs may not have shown which parked sub-keys they have. */
  private Set<Long> mayHavePassedOn(GroupInfo group) {
    Set<Long> parents = new HashSet<>();
    if (mayHideParked(group)) {
      lanes.stream().filter(NodeReport.OfLane::sealed).forEach(it -> parents.add(it.lane()));
    } else if (group.deadLetters().isPresent()) {
      cursorsOf(group).forEach(it -> parents.addAll(it.waitingFor()));
    }
    return parents;
  }

  /** Whether a parked sub-key may be in a lane that was silent, or between two that answered. */
  private boolean mayHideParked(GroupInfo group) {
    if (group.deadLetters().isEmpty() || group.isOvertaken()) {
      return false;
    }
    Set<Long> unfinished = new HashSet<>();
    for (NodeReport.OfLane lane : lanes) {
      cursorOf(group, lane)
          .filter(
              it ->
                  !it.waitingFor().isEmpty()
                      || it.slices().stream().anyMatch(slice -> slice.offset() < lane.endOffset()))
          .forEach(_ -> unfinished.add(lane.lane()));
    }
    return !isCompleteFor(group)
        || !cursorsOf(group).stream().allMatch(it -> unfinished.containsAll(it.waitingFor()));
  }

  /** A mirror's copiers end after the fence, so the last state is the only proof. */
  private boolean wasAMirrors(GroupInfo group, TopicState before) {
    return CopyKind.mayBeAMirrors(group, view)
        && before.groups().stream().noneMatch(it -> it.name().equals(group.name()));
  }

  private Stream<GroupInfo> groups() {
    return view.groups().stream()
        .filter(it -> it.topic() == topic.id())
        .filter(
            it ->
                CopyKind.of(it, view).isEmpty()
                    || (CopyKind.mayBeAMirrors(it, view) && !mirrors.contains(it.id())));
  }

  private List<NodeReport.OfCursor> cursorsOf(GroupInfo group) {
    return lanes.stream().flatMap(it -> cursorOf(group, it)).toList();
  }

  private static Stream<NodeReport.OfCursor> cursorOf(GroupInfo group, NodeReport.OfLane lane) {
    return lane.cursors().stream().filter(it -> it.group() == group.id());
  }

  /** The lanes answered after the directory did, and may have deleted the group by then. */
  private boolean isCompleteFor(GroupInfo group) {
    return isComplete()
        && lanes.stream().allMatch(it -> it.sealed() || cursorOf(group, it).findAny().isPresent());
  }

  private boolean isComplete() {
    return reported().containsAll(listed) && sealedUnknownToTheView().isEmpty();
  }

  private Set<Long> sealedUnknownToTheView() {
    Set<Long> sealed = new HashSet<>();
    lanes.stream().filter(NodeReport.OfLane::sealed).forEach(it -> sealed.add(it.lane()));
    view.seals().forEach(seal -> seal.parents().forEach(sealed::remove));
    return sealed;
  }

  private Set<Long> reported() {
    return lanes.stream().map(NodeReport.OfLane::lane).collect(Collectors.toSet());
  }

  private boolean isReported(long lane) {
    return lanes.stream().anyMatch(it -> it.lane() == lane);
  }

  /** The view has only the topics that this principal may see. */
  private String nameOf(DeadLetterPolicy policy, Optional<TopicState.Group> before) {
    return view.topics().stream()
        .filter(it -> it.id() == policy.topic())
        .findAny()
        .map(TopicInfo::name)
        .or(() -> before.flatMap(TopicState.Group::deadLetters).map(TopicState.DeadLetters::topic))
        .orElse("");
  }
}
