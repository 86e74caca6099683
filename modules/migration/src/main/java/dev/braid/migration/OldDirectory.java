package dev.braid.migration;

import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The controller's state, from its checkpoint and later entries, by the rules of 6f46935. */
final class OldDirectory {
  final Map<Integer, Old.Topic> topics = new TreeMap<>();

  /** By log. */
  final Map<Integer, List<ReplicaId>> wanted = new TreeMap<>();

  /** The logs that are known to have had a leader. */
  final Set<Integer> formed = new TreeSet<>();

  private final Map<Integer, NodeStatus> nodes = new TreeMap<>();
  private final Map<Integer, Old.Group> groups = new TreeMap<>();
  private final Map<Long, LaneInfo> lanes = new LinkedHashMap<>();
  private final Map<Long, Seal> seals = new LinkedHashMap<>();
  private Old.Change.Founded founding = new Old.Change.Founded(0, 0, 0);
  private long version;
  private long catalogVersion;
  private int lastId;
  private long lastLaneNumber = -1;

  OldDirectory(OldReplica replica) throws IOException {
    if (replica.checkpoint.state().length > 0) {
      restore(Old.codecOf(Old.Directory.class).decode(replica.checkpoint.state()));
    }
    Codec<Old.Changes> changes = Old.codecOf(Old.Changes.class);
    replica.replay(entry -> changes.decode(entry.body()).list().forEach(this::apply));
  }

  private void restore(Old.Directory image) {
    founding = image.founding();
    version = image.version();
    catalogVersion = image.catalogVersion();
    lastId = image.lastId();
    lastLaneNumber = image.lastLaneNumber();
    image.nodes().forEach(it -> nodes.put(it.id(), it));
    image.logs().forEach(it -> wanted.put(it.id(), it.wanted()));
    image.reports().forEach(it -> formed.add(it.log()));
    image.topics().forEach(it -> topics.put(it.id(), it));
    image.groups().forEach(it -> groups.put(it.id(), it));
    image.lanes().forEach(it -> lanes.put(it.id(), it));
    image.seals().forEach(seal -> seal.parents().forEach(parent -> seals.put(parent, seal)));
  }

  private void apply(Old.Change change) {
    version++;
    switch (change) {
      case Old.Change.Founded it -> founding = it;
      case Old.Change.NodeChanged it -> nodes.put(it.node().id(), it.node());
      case Old.Change.NodeRemoved it -> nodes.remove(it.node());
      case Old.Change.LogPlaced it -> wanted.put(it.log(), it.wanted());
      case Old.Change.LogLed it -> formed.add(it.log());
      case Old.Change.LanesSealed it -> seal(it.seal());
      case Old.Change.LaneRetired(long lane) when seals.containsKey(lane) -> lanes.remove(lane);
      case Old.Change.LaneRetired _, Old.Change.LeasesEnded _ -> {}
      default -> changeCatalog(change);
    }
  }

  private void seal(Seal seal) {
    if (seal.parents().stream().allMatch(it -> lanes.containsKey(it) && !seals.containsKey(it))) {
      seal.parents().forEach(parent -> seals.put(parent, seal));
      seal.children().forEach(child -> lanes.put(child.id(), child));
    }
  }

  private void changeCatalog(Old.Change change) {
    catalogVersion = version;
    switch (change) {
      case Old.Change.TopicChanged it -> {
        topics.put(it.topic().id(), it.topic());
        lastId = Math.max(lastId, it.topic().id());
        for (LaneInfo lane : it.lanes()) {
          lanes.put(lane.id(), lane);
          lastLaneNumber = Math.max(lastLaneNumber, Ids.numberOf(lane.id()));
        }
      }
      case Old.Change.TopicDeleted it -> {
        topics.remove(it.topic());
        groups.values().removeIf(group -> group.topic() == it.topic());
        lanes.values().removeIf(lane -> lane.topic() == it.topic());
      }
      case Old.Change.GroupCreated it -> {
        groups.put(it.group().id(), it.group());
        lastId = it.group().id();
      }
      case Old.Change.GroupDeleted it -> groups.remove(it.group());
      default -> throw new AssertionError(change);
    }
  }

  /** With the logs as their own replicas show them, which may be ahead of any report. */
  Format2.Directory convert(List<LogInfo> logs) {
    seals.keySet().retainAll(lanes.keySet());
    return new Format2.Directory(
        founding,
        catalogVersion,
        lastId,
        lastLaneNumber,
        0,
        nodes.keySet().stream()
            .map(it -> new Format2.Admission(it, Format2.INCARNATION, 1))
            .toList(),
        Format2.NONE,
        Format2.NONE,
        founding.clusterId(),
        version,
        List.copyOf(nodes.values()),
        logs,
        topics.values().stream().map(Format2.Topic::of).toList(),
        groups.values().stream().map(Format2.Group::of).toList(),
        List.copyOf(lanes.values()),
        seals.values().stream().distinct().toList());
  }
}
