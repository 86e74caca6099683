package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import java.util.function.Supplier;

/**
 * The other side of a {@link Sealer}: it reserves IDs in this log for another's children, and then
 * opens them.
 */
public final class Reservations {
  /** A reservation whose claimant has lost the lead ends only when the next leader hears of it. */
  private static final long REMIND_NANOS = Clock.SECOND;

  private final Term term;
  private final MoveAdmission moveAdmission;
  private final Supplier<PeerMessage.Load> load;
  private long remindAt;

  Reservations(Term term, MoveAdmission moveAdmission, Supplier<PeerMessage.Load> load) {
    this.term = term;
    this.moveAdmission = moveAdmission;
    this.load = load;
  }

  public void onReserve(PeerMessage.Reserve reserve) {
    // Until the controller knows that a log has formed, it may found it afresh.
    boolean known = term.directory().log(term.log()).filter(log -> log.term() > 0).isPresent();
    if (known
        && !term.node().isDiskFull()
        && (reserve.kind() != Seal.Kind.MOVE || moveAdmission.admit(reserve.messagesPerSecond()))) {
      term.proposals()
          .hurry(
              reserve.command(),
              reservation -> tellClaimant(reserve.command().claim(), reservation));
    }
  }

  public void onOpen(int from, PeerMessage.Open open) {
    term.proposals()
        .hurry(
            open.command(),
            result ->
                term.node()
                    .peers()
                    .send(
                        from,
                        new PeerMessage.Opened(open.fromLog(), open.command().reservation())));
  }

  private void tellClaimant(Command.Claim claim, long reservation) {
    term.node()
        .peers()
        .sendToLeader(new PeerMessage.Reserved(claim.log(), claim, reservation, load.get()));
  }

  void tick(long now) {
    if (now >= remindAt) {
      remindAt = now + REMIND_NANOS;
      term.lanes()
          .reservations()
          .forEach(reservation -> tellClaimant(reservation.claim(), reservation.id()));
    }
  }
}
