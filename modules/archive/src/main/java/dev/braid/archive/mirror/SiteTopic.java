package dev.braid.archive.mirror;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.CopyKind;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Problem;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** A topic at one site, as of one view of its cluster. */
record SiteTopic(Admin admin, ClusterView view, TopicInfo topic) {
  static final int CONCURRENT_LOGS = 64;

  /** By a new view, under whatever name it now has. */
  SiteTopic refreshed() {
    ClusterView now = admin.cluster();
    return now.topics().stream()
        .filter(it -> it.id() == topic.id() && now.clusterId() == view.clusterId())
        .findAny()
        .map(it -> new SiteTopic(admin, now, it))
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
        .filter(it -> it.topic() == topic.id() && CopyKind.of(it, view).isEmpty())
        .toList();
  }
}
