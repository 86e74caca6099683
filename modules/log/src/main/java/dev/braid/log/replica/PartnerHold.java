package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Partner;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import java.util.Optional;

/**
 * Keeps one restart check to the {@link Partner} that the disk names. That process may run on
 * though it has been replaced, and clear a snapshot of this machine that has the memo too. So until
 * it has ended, no other process of its replica is a witness to this one, or has this one's
 * testimony.
 */
final class PartnerHold {
  private final ReplicaContext context;
  private final EpochFile epochs;
  private final DiskTrust trust;
  private boolean lifted;

  PartnerHold(ReplicaContext context, EpochFile epochs, DiskTrust trust) {
    this.context = context;
    this.epochs = epochs;
    this.trust = trust;
  }

  /** Empty if there is no hold. */
  Optional<Partner> partner() {
    return epochs.partner().filter(it -> !lifted && !trust.isSaidToHaveStopped(it.id().node()));
  }

  boolean isOn(ReplicaId peer) {
    return partner().filter(it -> it.id().equals(peer)).isPresent();
  }

  void ask() {
    partner().ifPresent(it -> context.send(it.id(), new LogMessage.AskIfEnded(it.process())));
  }

  void onEnded(long process) {
    partner().filter(it -> it.process() == process).ifPresent(_ -> lift());
  }

  /** A later process that has joined has done so past a hold, or on a pledge that binds the old. */
  void hear(ReplicaId from, LogMessage.Testimony testimony) {
    if (isOfAnother(from, testimony) && hasJoined(from, testimony)) {
      lift();
    }
  }

  /** While a vouch waited, the partner may have cleared a copy, and so made that vouch false. */
  private void lift() {
    lifted = true;
    trust.endVouch();
  }

  boolean allows(ReplicaId witness, LogMessage.Testimony testimony) {
    return !isOfAnother(witness, testimony) || hasJoined(witness, testimony);
  }

  private boolean isOfAnother(ReplicaId witness, LogMessage.Testimony testimony) {
    return isOn(witness) && partner().orElseThrow().process() != testimony.process();
  }

  private boolean hasJoined(ReplicaId witness, LogMessage.Testimony testimony) {
    return testimony.joined()
        && !context.epochs().isSuperseded(witness, testimony.epochOf(witness));
  }
}
