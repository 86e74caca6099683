package dev.braid.broker.cluster;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A node's metadata and the controller's, each with changes that the other lacks. Either two of the
 * controller's disks went back, or a restore was not declared and missed the node.
 */
public record Fork(int node, ClusterMetadata ofNode, ClusterMetadata ofController) {
  /** Whether a peer is of another history, or has yet to hear that its ID has run elsewhere. */
  public static boolean isShownBy(PeerMessage.Introduce peer, ClusterMetadata metadata) {
    NodeInfo it = peer.node();
    long version = peer.point().version();
    return metadata.lacks(peer.point())
        || (version > 0
            && version < metadata.lastChanges().seenAt(it.id())
            && metadata
                .node(it.id())
                .filter(listed -> listed.up() && !listed.info().address().equals(it.address()))
                .isPresent());
  }

  /**
   * Whether the node may give up its metadata. The controller must know all of its lasting changes,
   * so that no ID or generation has two meanings; and have one of its own, so that of two histories
   * only one gives way.
   */
  public boolean mayGiveWay() {
    return isRecovered() && !ofNode.hasPassed(ofController.lastingPoint()) && !hasRun(node);
  }

  /** Whether the controller knows every lasting change that the node does. */
  private boolean isRecovered() {
    return ofController.knows(ofNode.lastingPoint());
  }

  /** Whether the controller may take back the changes that it lacks. */
  public boolean mayRecover() {
    return !isRecovered()
        && !isRestore()
        && !ofNode.knows(lastRestart(ofController))
        && !hasRun(node);
  }

  /**
   * Whether every replica of the controller took part in a restart that it has forgotten. Two disks
   * that go back past a restart which the third has witnessed count as lost, and open nothing.
   */
  public boolean isRestore() {
    return !ofController.knows(lastRestart(ofNode))
        && ofController.log(Ids.CONTROLLER_LOG).orElseThrow().voters().stream()
            .filter(it -> ofNode.hasPassed(ofController.history().at(it.generation())))
            .noneMatch(it -> ofNode.lastChanges().isUnseen(it.node()));
  }

  /**
   * Whether a log in the node's history has most of its voters on these nodes, counting none that
   * has run in the controller's. That log has lost nothing, so its messages must stay readable.
   */
  public boolean hasIntactLog(IntPredicate isPresent) {
    return ofNode.logsOfLanes().stream()
        .anyMatch(log -> isIntact(log, it -> isPresent.test(it.node())));
  }

  /** Whether that log of the node's is intact on replicas that the controller has forgotten. */
  public boolean hasMovedAway(LogInfo log) {
    return isIntact(log, it -> !ofController.knows(ofNode.history().at(it.generation())));
  }

  private boolean isIntact(LogInfo log, Predicate<ReplicaId> counts) {
    long intact = log.voters().stream().filter(counts).filter(it -> !hasRun(it.node())).count();
    return log.term() > 0 && 2 * intact > log.voters().size();
  }

  /**
   * Whether this node, and most voters of one of its logs, run elsewhere in the controller's
   * history. The first ones may have served beside those, and nothing that is sent to their IDs
   * reaches them. Of two histories, only the one without the later restart is ousted.
   */
  public boolean isOusted(NodeInfo self) {
    boolean isEarlier =
        ofController.hasPassed(ofNode.point())
            || (isAccident()
                && ofController.knows(lastRestart(ofNode))
                && !ofNode.knows(lastRestart(ofController)));
    return isEarlier
        && ofNode.node(node).filter(it -> it.info().equals(self)).isPresent()
        && runsElsewhere(node)
        && ofNode.logsOfLanes().stream()
            .map(log -> log.voters().stream().map(ReplicaId::node).toList())
            .filter(voters -> voters.contains(node))
            .anyMatch(
                voters -> 2 * voters.stream().filter(this::runsElsewhere).count() > voters.size());
  }

  private boolean runsElsewhere(int id) {
    var here = ofNode.node(id).map(it -> it.info().address());
    var there = ofController.node(id).filter(NodeStatus::up).map(it -> it.info().address());
    return hasRun(id) && there.isPresent() && !there.equals(here);
  }

  /** Whether the controller has taken changes back from this node's history before. */
  public boolean isPartlyRecovered() {
    return ofController.lastChanges().recovered().stream()
        .anyMatch(
            it ->
                ofNode.history().at(Math.min(it.version(), ofNode.version())).nonce()
                    == it.nonce());
  }

  /**
   * Whether a merge has begun, or the controller runs on machines that are still the node's peers.
   * A copy of the cluster that was started elsewhere does not.
   */
  public boolean isAccident() {
    return isPartlyRecovered()
        || ofController.log(Ids.CONTROLLER_LOG).orElseThrow().voters().stream()
            .filter(it -> hasRun(it.node()))
            .flatMap(it -> ofController.node(it.node()).stream())
            .anyMatch(
                it -> ofNode.node(it.id()).filter(own -> own.info().equals(it.info())).isPresent());
  }

  /**
   * Whether the node's history has retired or replaced the disk of each of the controller's voters,
   * and no merge has begun. Such a controller is a copy of any age, to which nothing gives way.
   */
  public boolean isControllerRetired() {
    return !isPartlyRecovered()
        && ofController
            .log(Ids.CONTROLLER_LOG)
            .filter(log -> log.voters().stream().allMatch(this::isRetired))
            .isPresent();
  }

  private boolean isRetired(ReplicaId voter) {
    int id = voter.node();
    long incarnation = ofController.incarnationOf(id);
    return ofNode.knows(ofController.history().at(voter.generation()))
        && (!ofNode.hasReplicasOn(id)
            || (incarnation != 0 && ofNode.incarnationOf(id) > incarnation));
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
        && ofController.log(log).filter(it -> it.replicas().contains(replica)).isEmpty();
  }

  /** Whether a node has been up in the controller's history, which this disk never followed. */
  private boolean hasRun(int id) {
    return !ofNode.hasPassed(ofController.history().at(ofController.lastChanges().seenAt(id)));
  }

  private static History.Point lastRestart(ClusterMetadata metadata) {
    return metadata.history().at(metadata.lastChanges().restarted());
  }
}
