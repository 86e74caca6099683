package dev.braid.broker.recovery;

import dev.braid.broker.cluster.LogContext;
import dev.braid.log.Epochs;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps old disks from serving a log that has left them. That takes a restart of most of its
 * voters. After one, a replica serves only once a quorum read of the controller still lists it.
 *
 * <p>Single restarts must not add up to that. So each new process is cleared as soon as it can be:
 * by the controller, by a leader that all follow, or by a peer that has heard either.
 */
public final class MembersCheck {
  private static final long ASK_PEERS_NANOS = 200 * Clock.MILLISECOND;
  private static final int FEWEST_OTHERS = 3;

  private final LogContext node;
  private final ReplicaContext context;
  private final Replica replica;
  private final Epochs epochs;

  /** Those of processes that are known to be on no retired disk. */
  private List<Epochs.Latest> cleared = List.of();

  /** Those heard to inquire while this process is not cleared. They may have no new epoch yet. */
  private final Set<ReplicaId> restarting = new TreeSet<>();

  /** As they were before this node's last quorum read. An update may have a gap, or be old. */
  private List<Epochs.Latest> atLastNews = List.of();

  private boolean passed;
  private boolean vouched;
  private boolean asking;
  private boolean unanswered;
  private int turn;
  private long askPeersAt = Long.MIN_VALUE;

  public MembersCheck(LogContext node, ReplicaContext context, Replica replica) {
    this.node = node;
    this.context = context;
    this.replica = replica;
    this.epochs = context.epochs();
  }

  /** If so, another replica had better lead. */
  public boolean isOverdue() {
    return !passed && unanswered;
  }

  /** If so, the log may have lost a group or a longer retention, and this node not know of it. */
  public boolean mayHaveAnOldCatalog() {
    List<ReplicaId> voters = replica.voters();
    long restarted =
        voters.stream().filter(it -> Epochs.find(it, atLastNews) != epochs.of(it)).count();
    return 2 * restarted > voters.size() && !node.settings().log().trustDisk();
  }

  public void vouch() {
    vouched = true;
  }

  /** A leader that has not restarted may know of this replica's restart, and not of another's. */
  boolean admits(ReplicaId from, LogMessage message) {
    if (message instanceof LogMessage.Inquire) {
      restarting.add(from);
    }
    return restarting.isEmpty()
        || !(message instanceof LogMessage.Append)
        || restarting.contains(from)
        || replica.voters().stream().noneMatch(restarting::contains)
        || isTrusted();
  }

  private boolean isTrusted() {
    return isCleared(context.self()) || vouched || needsNone(replica.voters());
  }

  private boolean isCleared(ReplicaId voter) {
    return Epochs.find(voter, cleared) == epochs.of(voter);
  }

  /** Says whether the replica may serve. Call it at each tick. */
  public boolean review() {
    boolean controllerAnswers = node.facts().controllerAnswers(node.nanos());
    List<ReplicaId> voters = replica.voters();
    if (!restarting.isEmpty() && isTrusted()) {
      restarting.clear();
    }
    long restarted =
        voters.stream().filter(it -> !isCleared(it) || restarting.contains(it)).count();
    passed = 2 * restarted <= voters.size() || vouched || needsNone(voters);
    // A follower that keeps up has taken its epoch, so no second restart is yet to show.
    if ((passed && replica.keepingUp().size() + 1 >= voters.size())
        || (vouched && replica.leader() != Ids.NO_NODE)) {
      cleared = epochs.all();
      vouched = false;
    } else if (!passed || (restarted > 0 && !needsNone(voters))) {
      askPeers(voters);
      if (!passed || controllerAnswers) {
        askTheController();
      }
    }
    if (controllerAnswers && !atLastNews.equals(epochs.all())) {
      askTheController();
    }
    unanswered &= !passed;
    return passed;
  }

  private void askTheController() {
    if (!asking) {
      List<Epochs.Latest> asked = epochs.all();
      asking = true;
      node.peers().awaitCurrentMetadata(() -> onRead(asked), this::onUnanswered);
    }
  }

  private void askPeers(List<ReplicaId> voters) {
    if (node.nanos() >= askPeersAt && node.format().get() >= LogMessage.Aside.FORMAT) {
      askPeersAt = node.nanos() + ASK_PEERS_NANOS;
      voters.stream()
          .filter(it -> !it.equals(context.self()))
          .forEach(it -> context.send(it, new LogMessage.Cleared(cleared, true)));
    }
  }

  public void hear(ReplicaId from, LogMessage.Cleared its) {
    clear(its.epochs());
    if (its.wantsAnswer()) {
      context.send(from, new LogMessage.Cleared(cleared, false));
    }
  }

  private void clear(List<Epochs.Latest> more) {
    cleared =
        epochs.all().stream().filter(it -> cleared.contains(it) || more.contains(it)).toList();
    node.loop().execute(replica::reconsiderServing);
  }

  /**
   * This node's directory has just caught up with that one's. A log that shares a node with the
   * controller often stops with it, so there the word of any node outside the log will do.
   */
  public void onNewsFrom(int peer) {
    if (cleared.equals(epochs.all())) {
      return;
    }
    List<ReplicaId> voters = replica.voters();
    if (countOnTheController(node, voters) > 0
        && othersThan(voters).anyMatch(it -> it.id() == peer)
        && isListed()) {
      clear(epochs.all());
    }
  }

  /**
   * Only the {@link RetirementCheck} guards a log that is wholly on the controller's nodes. The
   * same goes for one that is partly on them, if the controller's outage could leave it nobody to
   * ask.
   */
  private boolean needsNone(List<ReplicaId> voters) {
    long shared = countOnTheController(node, voters);
    return node.settings().log().trustDisk()
        || shared == voters.size()
        || (shared > 0 && othersThan(voters).filter(NodeStatus::up).count() < FEWEST_OTHERS);
  }

  private Stream<NodeStatus> othersThan(List<ReplicaId> voters) {
    return node.metadata().nodes().stream()
        .filter(other -> voters.stream().noneMatch(it -> it.node() == other.id()));
  }

  private boolean isListed() {
    return node.metadata()
        .log(context.log())
        .filter(it -> it.replicas().contains(context.self()))
        .isPresent();
  }

  public static long countOnTheController(LogContext node, List<ReplicaId> replicas) {
    List<Integer> controlling =
        node.metadata().log(Ids.CONTROLLER_LOG).stream()
            .flatMap(it -> it.voters().stream())
            .map(ReplicaId::node)
            .toList();
    return replicas.stream().filter(it -> controlling.contains(it.node())).count();
  }

  private void onRead(List<Epochs.Latest> asked) {
    atLastNews = asked;
    if (isListed()) {
      asking = false;
      clear(asked);
    } else {
      onUnanswered();
    }
  }

  private void onUnanswered() {
    asking = false;
    unanswered = true;
    if (!passed && node.facts().controllerAnswers(node.nanos())) {
      askOthers();
    }
  }

  /**
   * A node turns to others by itself only once the controller is silent. One whose leader answers
   * heartbeats may still lack the majority for a read.
   */
  private void askOthers() {
    List<ReplicaId> voters = replica.voters();
    if (countOnTheController(node, voters) > 0) {
      List<NodeStatus> others = othersThan(voters).filter(NodeStatus::up).toList();
      for (int i = 0; i < Math.min(FEWEST_OTHERS, others.size()); i++) {
        node.peers().beatTo(others.get(Math.floorMod(turn++, others.size())).id());
      }
    }
  }
}
