package dev.braid.broker.cluster;

import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeRanking;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the metadata can tell a client about where to send. */
public final class Routing {
  private final ClusterMetadata metadata;

  Routing(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** As far as the controller has heard. */
  public Optional<Routes.ToLog> toLog(int id) {
    return metadata.log(id).map(Routing::toLog);
  }

  private static Routes.ToLog toLog(LogInfo log) {
    return new Routes.ToLog(
        log.id(), log.term(), log.leader(), log.voters().stream().map(ReplicaId::node).toList());
  }

  public List<Routes.ToNode> toAllNodes() {
    return metadata.nodes().stream().map(Routing::toNode).toList();
  }

  public List<Routes.ToNode> toAvailableNodes() {
    return metadata.nodes().stream().filter(NodeStatus::isAvailable).map(Routing::toNode).toList();
  }

  /** First those that are likeliest to outlive this one; then by ID, from its own on. */
  public List<Routes.ToNode> toAllNodesAfter(NodeInfo self) {
    return metadata.nodes().stream()
        .sorted(
            Comparator.comparing((NodeStatus it) -> !it.isAvailable())
                .thenComparing(it -> it.info().zone().equals(self.zone()))
                .thenComparingLong(it -> Integer.toUnsignedLong(it.id() - self.id())))
        .map(Routing::toNode)
        .toList();
  }

  private static Routes.ToNode toNode(NodeStatus node) {
    return new Routes.ToNode(node.id(), node.info().address());
  }

  /** To these lanes and logs, and to every node that they name. */
  public Routes to(List<Routes.ToLane> lanes, List<Routes.ToLog> logs) {
    List<Routes.ToNode> nodes =
        logs.stream()
            .flatMap(log -> Stream.concat(Stream.of(log.leader()), log.replicas().stream()))
            .distinct()
            .flatMap(id -> metadata.node(id).stream())
            .map(Routing::toNode)
            .toList();
    return new Routes(lanes, logs, nodes);
  }

  /** To all of a topic's open lanes, and to every log and node. */
  public Routes toTopic(int topic) {
    List<Routes.ToLane> lanes =
        metadata.lineage().openLanes(topic).stream()
            .map(lane -> new Routes.ToLane(lane.id(), lane.epoch(), lane.place()))
            .toList();
    return new Routes(lanes, metadata.logs().stream().map(Routing::toLog).toList(), toAllNodes());
  }

  public List<Routes.ToNode> toSampleOf(long worker, int size) {
    return NodeRanking.first(size, toAllNodes(), worker);
  }

  /** For a worker, or with 0 for a producer. */
  public Result.TopicMap mapOf(TopicInfo topic, long worker) {
    List<Result.Joinable> groups =
        metadata.groups().stream()
            .filter(group -> group.topic() == topic.id() && !group.isOvertaken())
            .map(
                group ->
                    new Result.Joinable(
                        group.name(),
                        group.firstId(),
                        metadata.unconfirmed(topic.id(), group.id()).isEmpty()))
            .toList();
    Routes routes =
        worker == 0
            ? toTopic(topic.id())
            : new Routes(List.of(), List.of(), toSampleOf(worker, NodeRanking.MIN_SAMPLE));
    return new Result.TopicMap(
            metadata.clusterId(), topic.id(), groups, topic.startingLanes(), routes)
        .withSubKeyHeader(topic.settings().subKeyHeader());
  }

  /** Who leads, according to that replica; or to the metadata, if that knows a later term. */
  public Routes toLeader(int log, Optional<Replica> replica) {
    Optional<Routes.ToLog> listed = toLog(log);
    Optional<Routes.ToLog> own =
        replica
            .filter(it -> it.isOpen() && it.term() >= listed.map(Routes.ToLog::term).orElse(0))
            .map(
                it ->
                    new Routes.ToLog(
                        log,
                        it.term(),
                        it.leader(),
                        it.voters().stream().map(ReplicaId::node).toList()));
    return to(List.of(), own.or(() -> listed).stream().toList());
  }

  /** Sends a caller of that node on to the leader of a log. */
  public Result redirect(int from, int leader, String whose) {
    return metadata
        .node(leader)
        .filter(it -> leader != from)
        .<Result>map(it -> new Result.Redirect(leader, it.info().address()))
        .orElseGet(() -> Result.Failed.of(Problem.Code.UNAVAILABLE, whose + " has no leader"));
  }
}
