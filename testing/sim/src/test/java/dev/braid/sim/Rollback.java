package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Node 3 goes down, and nodes 1 and 2 later go back to snapshots of that moment. */
final class Rollback {
  private final SimCluster cluster;
  private final List<SimNode> founders;
  private final List<SimDisk.Backup> snapshots;
  private final List<Sent> owed = new ArrayList<>();
  private int keys;

  Rollback(SimCluster cluster) {
    this.cluster = cluster;
    this.founders = List.copyOf(cluster.nodes().subList(0, 3));
    cluster.world().runFor(3 * SECOND);
    founders.getLast().machine().kill();
    snapshots = founders.stream().limit(2).map(it -> it.machine().disk().backUp()).toList();
    cluster.world().runFor(3 * SECOND);
  }

  void goBack() {
    for (SimNode node : founders.subList(0, 2)) {
      node.machine().kill();
      node.machine().disk().restore(snapshots.get(node.id() - 1));
    }
    founders.forEach(SimNode::start);
  }

  /** Puts a topic's first lane in a log that has these voters. */
  static LaneInfo moveTo(SimAdmin admin, String topic, List<Integer> voters) {
    int log =
        admin.view().logs().stream()
            .skip(1)
            .filter(it -> it.voters().stream().map(ReplicaId::node).toList().containsAll(voters))
            .findFirst()
            .orElseThrow()
            .id();
    LaneInfo lane = admin.openLanes(topic).getFirst();
    return lane.log() == log ? lane : admin.move(lane.id(), log);
  }

  /** Those that will lose one disk at most. */
  List<Integer> intactLogs() {
    return cluster.admin().view().logs().stream()
        .filter(log -> log.voters().stream().filter(it -> it.node() <= 2).count() < 2)
        .map(LogInfo::id)
        .toList();
  }

  List<Integer> ledLogs() {
    return cluster.admin().view().logs().stream()
        .map(LogInfo::id)
        .filter(
            log ->
                log != Ids.CONTROLLER_LOG && cluster.nodes().stream().anyMatch(it -> it.leads(log)))
        .toList();
  }

  /** Saves messages in those logs, which must stay readable. No two have one key. */
  void send(String topic, List<Integer> logs) {
    List<LaneInfo> lanes =
        cluster.admin().openLanes(topic).stream().filter(it -> logs.contains(it.log())).toList();
    keys += 100;
    send(
        topic,
        IntStream.range(keys - 100, keys)
            .mapToObj(i -> "m" + i)
            .filter(
                key -> lanes.stream().anyMatch(it -> it.range().contains(Position.of(key, "")))));
  }

  void send(String topic, Stream<String> messageKeys) {
    send(topic, messageKeys, 32);
  }

  void send(String topic, Stream<String> messageKeys, int valueBytes) {
    SimProducer producer = cluster.producer(topic);
    messageKeys.forEach(key -> owed.add(producer.send(key, "", valueBytes)));
    cluster.await("all is saved", () -> owed.stream().allMatch(Sent::isSaved));
    producer.crash();
  }

  void assertThatAllIsStored() {
    assertThat(cluster.readAll()).containsAll(owed).doesNotHaveDuplicates();
  }

  /** Every key can be written, and a new group gets all that is owed; and again after a restart. */
  void assertThatAllIsDelivered(String topic) {
    for (String name : List.of("first", "second")) {
      cluster.world().runFor(15 * SECOND);
      cluster.awaitWhole();
      assertThat(cluster.nodes()).allMatch(SimNode::isReady);
      send(topic, IntStream.range(0, 100).mapToObj(i -> name + i));
      assertThatAllIsStored();
      SimGroup group = cluster.group(topic, name);
      cluster.worker(group);
      cluster.await(Promise.SAVED, group::hasCaughtUp, group::debt);
      cluster.nodes().forEach(it -> it.machine().losePower());
      cluster.nodes().forEach(SimNode::start);
    }
  }
}
