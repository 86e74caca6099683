package dev.braid.archive.mirror;

import dev.braid.archive.names.NameTally;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.CopyKind;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Problem;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * A topic at one site, as of one view of its cluster.
 *
 * @param lookalikes the groups that are like a mirror's, and are treated as any other
 */
record SiteTopic(Admin admin, ClusterView view, TopicInfo topic, Set<Integer> lookalikes) {
  static final int CONCURRENT_LOGS = 64;
  private static final int CONCURRENT_CALLS = 16;
  private static final int LANES_PER_CALL = 100;

  SiteTopic(Admin admin, ClusterView view, TopicInfo topic) {
    this(admin, view, topic, Set.of());
  }

  SiteTopic withLookalikes(Set<Integer> groups) {
    return new SiteTopic(admin, view, topic, groups);
  }

  /** Those that are like a mirror's, whether or not they are one. */
  List<GroupInfo> likeMirrors() {
    return view.groups().stream()
        .filter(it -> it.topic() == topic.id() && CopyKind.mayBeAMirrors(it, view))
        .toList();
  }

  /** By a new view, under whatever name it now has. */
  SiteTopic refreshed() {
    ClusterView now = admin.cluster();
    return now.topics().stream()
        .filter(it -> it.id() == topic.id() && now.clusterId() == view.clusterId())
        .findAny()
        .map(it -> new SiteTopic(admin, now, it, lookalikes))
        .orElseThrow(this::gone);
  }

  /** By a new view, if it has kept its role. */
  SiteTopic unchanged() {
    SiteTopic now = refreshed();
    if (!now.name().equals(name())) {
      throw gone();
    }
    return now;
  }

  private BraidException gone() {
    return new BraidException(
        new Problem(Problem.Code.UNKNOWN_TOPIC, "there is no longer a topic " + name()));
  }

  /** Makes a call for each log that may have lanes, several at a time. */
  <T> List<T> inEachLog(Function<Integer, T> call) {
    return view.logs().stream()
        .filter(it -> it.id() != Ids.CONTROLLER_LOG && it.term() > 0)
        .map(LogInfo::id)
        .gather(Gatherers.mapConcurrent(CONCURRENT_LOGS, call))
        .toList();
  }

  /** To a standby, in one log. */
  void write(List<StandbyWrite> writes) {
    admin.writeStandby(view, writes.getFirst().lane(), name(), writes);
  }

  /** The same, in any logs. */
  void writeAll(List<StandbyWrite> writes) {
    var _ =
        writes.stream().collect(Collectors.groupingBy(it -> Ids.logOf(it.lane()))).values().stream()
            .flatMap(it -> it.stream().gather(Gatherers.windowFixed(LANES_PER_CALL)))
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_CALLS,
                    some -> {
                      write(some);
                      return some;
                    }))
            .toList();
  }

  /** To a standby, unless its cluster is before format 6. Returns whether it could. */
  boolean tell(PassedNames names) {
    try {
      List<LaneInfo> told;
      do { // A child in another log may have fetched its parent's names too soon.
        told = admin.cluster().openLanes(topic.id());
        NameTally.tell(admin, told, names);
      } while (!admin.cluster().openLanes(topic.id()).equals(told));
      return true;
    } catch (BraidException e) {
      if (e.code() != Problem.Code.UNSUPPORTED_VERSION) {
        throw e;
      }
      return false;
    }
  }

  String name() {
    return topic.name();
  }

  Optional<GroupInfo> group(String name) {
    return view.groups().stream()
        .filter(it -> it.topic() == topic.id() && it.name().equals(name))
        .findAny();
  }

  /** The copiers' groups of the archives, or mirrors, that have not ended. */
  List<GroupInfo> copiers(CopyKind kind) {
    return view.groups().stream()
        .filter(it -> it.topic() == topic.id() && !it.isOvertaken())
        .filter(it -> CopyKind.of(it, view).equals(Optional.of(kind)))
        .toList();
  }

  /** All but those of archives and mirrors, which belong to one site. */
  List<GroupInfo> groups() {
    return view.groups().stream()
        .filter(it -> it.topic() == topic.id())
        .filter(it -> CopyKind.of(it, view).isEmpty() || lookalikes.contains(it.id()))
        .toList();
  }
}
