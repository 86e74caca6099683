package dev.braid.broker.recovery;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.ControllerContact;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.controller.Controller;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeStatus;
import java.util.stream.Stream;

/**
 * Says what a node may do with the disk that it has: hear its logs' peers, serve clients, and lead.
 *
 * <p>A replica's message passes these checks, in this order. Each may note what it sees, so the
 * order matters.
 *
 * <ol>
 *   <li>On its connection, the {@link Fence} judges the sender's cluster, disk and history.
 *   <li>{@link #mayHear} judges this node's own disk.
 *   <li>In its log, the {@link MembersCheck}, the {@link HistoryCheck}, and then the replica's
 *       epochs and pledges judge the two replicas.
 * </ol>
 *
 * <p>A node that {@linkplain #isEnding is ending} does none of the three, and never will again.
 */
public final class NodeState {
  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final ControllerContact contact;
  private final Runnable beatSoon;
  private final CatalogGate gate;
  private final FinalCopy finalCopy;
  private final Offers offers;
  private final OldCopyCheck oldCopies;
  private final RetirementCheck retirement;
  private final Reopening reopening = new Reopening();
  private final long startedAt;
  private HostedReplicas replicas;
  private boolean hasFollowedOwnReplica;
  private long askedCatalog;
  private boolean stopping;

  public NodeState(NodeContext node, ControllerContact contact, Runnable beatSoon) {
    this.node = node;
    this.metadata = node.metadata();
    this.contact = contact;
    this.beatSoon = beatSoon;
    this.gate = new CatalogGate(metadata, node.facts());
    this.finalCopy = new FinalCopy(node);
    this.offers = new Offers(node, contact::isAnswered, finalCopy);
    this.oldCopies = new OldCopyCheck(node);
    this.retirement = new RetirementCheck(node, finalCopy);
    this.startedAt = node.nanos();
  }

  /** Of a replica's message. If it must wait for a catalog, its sender is asked for that. */
  public boolean mayHear(int from, PeerMessage.OfLog message) {
    boolean admitted = retirement.admits();
    publishServing();
    if (!admitted
        || !oldCopies.admits(from, message)
        || (message.fromGeneration() > metadata.version() && awaitsOwnReplica())) {
      return false;
    } else if (gate.admits(from, message)) {
      return true;
    }
    node.marks().hit("node.entries_await_catalog");
    if (message.catalog().version() > Math.max(askedCatalog, metadata.version())) {
      askedCatalog = message.catalog().version();
      beatSoon.run();
    }
    return false;
  }

  /** A replica that has missed its term's beginning hears no leader until this node has it. */
  public boolean mayHear(int from, PeerMessage.Update update) {
    boolean ofALeader = from == contact.leader() || from == update.controller();
    return update.clusterId() == node.peers().fence().clusterId()
        && (ofALeader || !awaitsOwnReplica());
  }

  /** Whether it may confirm a map, and take commands and appends. */
  public boolean mayServe() {
    return node.facts().mayServe(node.nanos());
  }

  /** Call it whenever the {@link RetirementCheck} has heard anything. */
  private void publishServing() {
    node.facts().setServesFrom(retirement.passesAt());
  }

  /**
   * If not, its replicas hand their logs over. While the controller cannot hear a node, it could
   * neither repair that node's logs nor learn of their seals.
   */
  public boolean mayLead() {
    return !stopping && metadata.node(node.id()).filter(it -> !it.up()).isEmpty();
  }

  /** Whether it is listed as up, and has found no reason to stop or to stay out. */
  public boolean isInService() {
    return !stopping
        && !isEnding()
        && !retirement.hasFailed()
        && metadata.node(node.id()).filter(NodeStatus::up).isPresent();
  }

  /** Whether it has no place in the cluster's history, and only makes its {@link FinalCopy}. */
  public boolean isEnding() {
    return finalCopy.hasBegun();
  }

  /**
   * Old disks may just have reopened the controller and its nodes' logs. Until its term begins,
   * nothing would show that a node which is ahead is of another history, with other leaders.
   */
  private boolean awaitsOwnReplica() {
    return !hasFollowedOwnReplica
        && metadata.version() > 0
        && node.nanos() - startedAt < ControllerContact.LONG_LOST_NANOS
        && !reopening.lacksAMajority(node.nanos())
        && replicas.controller().filter(Controller::hasRejoined).isPresent();
  }

  /** The node's own folder has been read. */
  public void onStarted(HostedReplicas hosted) {
    replicas = hosted;
    finalCopy.onStarted(hosted);
  }

  /** The metadata has been taken from that folder. */
  public void onLoaded() {
    if (metadata.version() > 0) {
      retirement.onRestarted();
      publishServing();
    }
  }

  public void onStopping() {
    stopping = true;
  }

  public void onMetadataChanged() {
    retirement.onMetadataChanged();
    publishServing();
  }

  /** The metadata has given way to another history. */
  public void onGaveWay() {
    gate.onGaveWay();
    askedCatalog = 0;
  }

  public void onControllerMoved(int leader, PeerMessage.Update later) {
    retirement.onControllerMoved(leader, later);
    publishServing();
  }

  /** At each tick, once the metadata has followed the node's own replica of the controller. */
  public void tick(long now) {
    hasFollowedOwnReplica |= replicas.controller().filter(Controller::hasTerm).isPresent();
    if (!hasFollowedOwnReplica) {
      replicas.controller().ifPresent(own -> reopening.look(own, now));
    }
  }

  public CatalogGate gate() {
    return gate;
  }

  public Offers offers() {
    return offers;
  }

  public Stream<NodeReport.Notice> notices() {
    return Stream.of(
            oldCopies.notices(),
            retirement.notices(),
            node.peers().fence().unjudgedStranger().stream()
                .map(it -> NodeReport.Notice.ofNewerDisk(node.id(), it)))
        .flatMap(it -> it);
  }
}
