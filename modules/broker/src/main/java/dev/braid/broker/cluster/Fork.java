package dev.braid.broker.cluster;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node's metadata and the controller's, each with changes that the other lacks. Either two of the
 * controller's disks went back, or a restore was not declared and missed the node.
 */
public record Fork(int node, ClusterMetadata ofNode, ClusterMetadata ofController) {
  /**
   * Whether the node may give up its metadata. The controller must know all of its lasting changes,
   * so that no ID or generation has two meanings; and have one of its own, so that of two histories
   * only one gives way.
   */
  public boolean mayGiveWay() {
    return isRecovered()
        && !ofNode.hasPassed(ofController.lastingPoint())
        && !hasACopyRun()
        && ofNode.logsOfLanes().stream().noneMatch(this::hasReopenedWithoutTheNode);
  }

  /** To go on would hide that the log has lost the messages which this node holds. */
  private boolean hasReopenedWithoutTheNode(LogInfo log) {
    return log.voters().stream().anyMatch(it -> it.node() == node && strands(log.id(), it));
  }

  /** Whether the controller knows every lasting change that the node does. */
  private boolean isRecovered() {
    return ofController.knows(ofNode.lastingPoint());
  }

  /**
   * Whether the controller may take back the changes that it lacks. Only its own history may have a
   * restart. Two disks that go back past one count as lost, and open nothing, so that was a
   * restore.
   */
  public boolean mayRecover() {
    return !isRecovered()
        && ofController.knows(lastRestart(ofNode))
        && !ofNode.knows(lastRestart(ofController))
        && !hasACopyRun();
  }

  /** The last point of each of the node's terms that the controller does not know to its end. */
  public List<History.Point> lostTerms() {
    Stream<History.Point> ends =
        ofNode.history().terms().stream().map(term -> ofNode.history().at(term.version() - 1));
    return Stream.of(Stream.of(ofNode.point()), ends, ofNode.lastChanges().recovered().stream())
        .flatMap(points -> points)
        .filter(point -> !ofController.knows(point))
        .toList();
  }

  /**
   * Whether that replica of the node's was placed only in its own history, and the log has reopened
   * from before then. Such a log has lost two disks, so the replica may be an only copy.
   */
  public boolean strands(int log, ReplicaId replica) {
    return !ofController.hasPassed(ofNode.history().at(replica.generation()))
        && (log == Ids.CONTROLLER_LOG
            || ofNode.log(log).filter(it -> it.voters().contains(replica)).isPresent())
        && ofController.log(log).filter(it -> it.replicas().contains(replica)).isEmpty();
  }

  /** Whether each history founded a log of its own under this ID. */
  public boolean isFoundedTwice(LogInfo nodes, LogInfo controllers) {
    return nodes.term() > 0
        && controllers.term() > 0
        && nodes.voters().stream()
            .noneMatch(it -> ofController.knows(ofNode.history().at(it.generation())))
        && controllers.voters().stream()
            .noneMatch(it -> ofNode.knows(ofController.history().at(it.generation())))
        && Collections.disjoint(nodes.voters(), controllers.voters());
  }

  /** Whether the node has been up in the controller's history, which this disk never followed. */
  private boolean hasACopyRun() {
    return !ofNode.hasPassed(ofController.history().at(ofController.lastChanges().seenAt(node)));
  }

  private static History.Point lastRestart(ClusterMetadata metadata) {
    return metadata.history().at(metadata.lastChanges().restarted());
  }
}
