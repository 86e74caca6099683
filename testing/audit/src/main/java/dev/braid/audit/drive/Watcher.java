package dev.braid.audit.drive;

import dev.braid.audit.history.Event.Born;
import dev.braid.audit.history.Event.Led;
import dev.braid.audit.history.Event.Owners;
import dev.braid.audit.history.Event.Sealed;
import dev.braid.audit.history.History;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Records what the directory says about lanes, seals and leaders. */
final class Watcher {
  private final Admin admin;
  private final String topic;
  private final History history;
  private final Set<LaneInfo> lanes = new HashSet<>();
  private final Set<Seal> seals = new HashSet<>();
  private long version = -1;

  Watcher(Admin admin, String topic, History history) {
    this.admin = admin;
    this.topic = topic;
    this.history = history;
  }

  /** Empty if the controller does not answer, or does not know the topic. */
  synchronized Optional<ClusterView> look() {
    try {
      ClusterView view = admin.cluster();
      view.topic(topic).ifPresent(it -> note(view, it.id(), History.now()));
      return view.topic(topic).map(_ -> view);
    } catch (BraidException _) {
      return Optional.empty();
    }
  }

  private void note(ClusterView view, int topicId, long now) {
    for (LogInfo log : view.logs()) {
      List<Integer> voters = log.voters().stream().map(ReplicaId::node).toList();
      List<String> machines = voters.stream().map(node -> machineOf(view, node)).toList();
      history.add(new Led(now, log.id(), log.leader(), voters, machines));
    }
    if (view.version() == version) {
      return;
    }
    version = view.version();
    for (LaneInfo lane : view.lanes()) {
      if (lane.topic() == topicId && lanes.add(lane)) {
        history.add(new Born(lane));
      }
    }
    for (Seal seal : view.seals()) {
      if (seal.children().getFirst().topic() == topicId && seals.add(seal)) {
        history.add(new Sealed(now, seal));
      }
    }
    history.add(
        new Owners(
            now, "the directory", view.openLanes(topicId).stream().map(LaneInfo::range).toList()));
  }

  private static String machineOf(ClusterView view, int node) {
    return view.nodes().stream()
        .filter(it -> it.id() == node)
        .map(it -> it.info().machine())
        .findFirst()
        .orElse("forgotten node " + node);
  }
}
