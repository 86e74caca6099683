package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.log.Epochs;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;

/**
 * Keeps old disks from serving a log that has left them. That takes a restart of most of its
 * voters. After one, a replica serves only once a quorum read of the controller still lists it.
 *
 * <p>Single restarts must not add up to that. So each new process is cleared as soon as it can be:
 * by the controller, by a leader that all follow, or by a peer that has heard either.
 */
final class MembersCheck {
  private static final long ASK_PEERS_NANOS = 200 * Clock.MILLISECOND;

  private final NodeContext node;
  private final ReplicaContext context;
  private final Replica replica;
  private final Epochs epochs;

  /** Those of processes that are known to be on no retired disk. */
  private List<Epochs.Latest> cleared = List.of();

  private boolean passed;
  private boolean vouched;
  private boolean asking;
  private boolean unanswered;
  private long askPeersAt = Long.MIN_VALUE;

  MembersCheck(NodeContext node, ReplicaContext context, Replica replica) {
    this.node = node;
    this.context = context;
    this.replica = replica;
    this.epochs = context.epochs();
  }

  /** If so, another replica had better lead. */
  boolean isOverdue() {
    return !passed && unanswered;
  }

  void vouch() {
    vouched = true;
  }

  /** Says whether the replica may serve. Call it at each tick. */
  boolean review(LinearizableReads reads, boolean controllerAnswers) {
    List<ReplicaId> voters = replica.voters();
    long restarted =
        voters.stream().filter(it -> Epochs.find(it, cleared) != epochs.of(it)).count();
    passed = 2 * restarted <= voters.size() || vouched || needsNone(voters);
    // A follower that keeps up has taken its epoch, so no second restart is yet to show.
    if ((passed && replica.keepingUp().size() + 1 >= voters.size())
        || (vouched && replica.leader() != Ids.NO_NODE)) {
      cleared = epochs.all();
      vouched = false;
    } else if (!passed || (restarted > 0 && !needsNone(voters))) {
      askPeers(voters);
      if (!asking && (!passed || controllerAnswers)) {
        List<Epochs.Latest> asked = epochs.all();
        asking = true;
        reads.await(() -> onRead(asked), this::onUnanswered);
      }
    }
    unanswered &= !passed;
    return passed;
  }

  private void askPeers(List<ReplicaId> voters) {
    if (node.nanos() >= askPeersAt && node.format().get() >= LogMessage.Aside.FORMAT) {
      askPeersAt = node.nanos() + ASK_PEERS_NANOS;
      voters.stream()
          .filter(it -> !it.equals(context.self()))
          .forEach(it -> context.send(it, new LogMessage.Cleared(cleared, true)));
    }
  }

  void hear(ReplicaId from, LogMessage.Cleared its) {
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
   * The {@link RetirementCheck} guards a log that shares a node with the controller. To wait there
   * too broke promise 5 in 4 seeds of 200.
   */
  private boolean needsNone(List<ReplicaId> voters) {
    return node.settings().log().trustDisk() || countOnTheController(node, voters) > 0;
  }

  static long countOnTheController(NodeContext node, List<ReplicaId> replicas) {
    List<Integer> controlling =
        node.metadata().log(Ids.CONTROLLER_LOG).stream()
            .flatMap(it -> it.voters().stream())
            .map(ReplicaId::node)
            .toList();
    return replicas.stream().filter(it -> controlling.contains(it.node())).count();
  }

  private void onRead(List<Epochs.Latest> asked) {
    if (node.metadata()
        .log(context.log())
        .filter(it -> it.replicas().contains(context.self()))
        .isPresent()) {
      asking = false;
      clear(asked);
    } else {
      onUnanswered();
    }
  }

  private void onUnanswered() {
    asking = false;
    unanswered = true;
  }
}
