package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.LaneIds;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The participant in a {@link Sealer}'s protocol. It reserves IDs in this log for the children of
 * another log's seal, and later opens them. For a merge it also freezes the parents in this log.
 */
public final class Reservations {
  /**
   * Reservations are resent this often, so that a new leader of the coordinating log resolves them.
   */
  private static final long REMIND_NANOS = Clock.SECOND;

  private final LeaderContext leader;
  private final SealPolicy policy;
  private final MarkTransfer markTransfer;
  private long remindedAt;

  /** The reservations whose children will bring marks, from their proposal until they end. */
  private final Map<Command.Claim, PeerMessage.Reserve> imports = new HashMap<>();

  private final Set<Command.Claim> uncommitted = new HashSet<>();

  /** No reminder is sent while the marks in an earlier answer may be on their way. */
  private long inTransitUntil = Long.MIN_VALUE;

  public Reservations(LeaderContext leader, SealPolicy policy) {
    this.leader = leader;
    this.policy = policy;
    this.markTransfer = new MarkTransfer(leader);
    this.remindedAt = leader.nanos() - REMIND_NANOS;
  }

  public void onReserve(PeerMessage.Reserve reserve) {
    // Until the controller knows that a log has formed, it may recreate the log on other nodes.
    boolean known = leader.metadata().log(leader.log()).filter(log -> log.term() > 0).isPresent();
    Command.Reserve command = reserve.command();
    imports.keySet().removeIf(claim -> !uncommitted.contains(claim) && !isHeldFor(claim));
    if (known
        && !leader.node().isDiskFull()
        && (imports.containsKey(command.claim())
            || markTransfer.mayImport(reserve, imports.values()))
        && policy.accepts(reserve)) {
      if (command.count() > 0 && reserve.markBytes() > 0) {
        imports.put(command.claim(), reserve);
        uncommitted.add(command.claim());
      }
      leader.proposals().proposeNow(command, reservation -> onReserved(command, reservation));
    } else if (reserve.kind() != Seal.Kind.SPLIT) {
      decline(command.claim());
    }
  }

  private void onReserved(Command.Reserve command, long reservation) {
    uncommitted.remove(command.claim());
    if (reservation == 0 && isHeldFor(command.claim())) {
      leader.mark("seal.reserve_repeated");
    } else if (reservation == 0) {
      decline(command.claim());
    } else {
      tellClaimant(command.claim(), reservation, command.freeze());
    }
  }

  /**
   * A request may arrive twice, and the second must not abort the merge for which the first froze
   * lanes.
   */
  private boolean isHeldFor(Command.Claim claim) {
    return leader.lanes().reservations().stream().anyMatch(it -> it.claim().equals(claim));
  }

  private void decline(Command.Claim claim) {
    leader.node().peers().sendToLeader(new PeerMessage.Declined(claim.log(), claim));
  }

  public void onOpen(int from, PeerMessage.Open open) {
    markTransfer.propose(open.marks());
    leader
        .proposals()
        .proposeNow(
            open.command(),
            result ->
                leader
                    .node()
                    .peers()
                    .send(
                        from,
                        new PeerMessage.Opened(open.fromLog(), open.command().reservation())));
  }

  private void tellClaimant(Command.Claim claim, long reservation, List<Long> frozen) {
    double heat =
        policy.heatNow(frozen.stream().flatMap(id -> leader.lanes().find(id).stream()).toList());
    Command.Frozen parents = leader.lanes().frozen(frozen);
    List<Command.MergeMarks> marks = markTransfer.export(parents.lanes());
    inTransitUntil = Math.max(inTransitUntil, leader.nanos() + MarkTransfer.transitNanos(marks));
    leader
        .node()
        .peers()
        .sendToLeader(
            new PeerMessage.Reserved(
                claim.log(), claim, reservation, policy.load(), parents, heat, marks));
  }

  /**
   * Resends unresolved reservations; sooner if lanes are frozen, since their appends are waiting.
   */
  public void tick(long now) {
    Collection<LaneIds.Reservation> reservations = leader.lanes().reservations();
    boolean anyFrozen = reservations.stream().anyMatch(it -> !it.frozen().isEmpty());
    if (reservations.isEmpty()) {
      remindedAt = now;
    } else if (now >= inTransitUntil
        && now - remindedAt >= (anyFrozen ? Sealer.RESEND_NANOS : REMIND_NANOS)) {
      remindedAt = now;
      reservations.forEach(it -> tellClaimant(it.claim(), it.id(), it.frozen()));
    }
  }
}
