package dev.braid.log.replica;

import dev.braid.log.Arbitration;
import dev.braid.log.Epochs;
import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.Pledge;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Ticks;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Prepares for a restart while another replica is out. Once two voters have both probed the third
 * in vain, each gives the other a {@link Pledge} against it. When the third is back, each asks the
 * other for its release; and if that is silent, asks the controller to annul the log's pledges.
 *
 * <p>Nobody can do that for the controller's own log, which then waits for the holder. Its pledges
 * lapse instead, so that one cannot live on in a holder that has been replaced.
 */
public final class Pledges {
  private final ReplicaContext context;
  private final Bonds bonds;
  private final EpochFile epochs;
  private final HeldPledges held;
  private final Absences absences;

  /** Null if no controller arbitrates for this log. */
  private Arbitration arbitration;

  /** Where this node sends to each other. */
  private IntFunction<Optional<Address>> addressOf = _ -> Optional.empty();

  /** Where each pledger was when it pledged, and each suspect when it fell silent. */
  private final Map<ReplicaId, Optional<Address>> pledgedFrom = new TreeMap<>();

  private final Map<ReplicaId, Optional<Address>> lastSeenAt = new TreeMap<>();

  private long epochToRecord;
  private long probeAt;

  Pledges(ReplicaContext context, Bonds bonds, EpochFile epochs) {
    this.context = context;
    this.bonds = bonds;
    this.epochs = epochs;
    this.held = new HeldPledges(context);
    this.absences = new Absences(context);
  }

  public void locateBy(IntFunction<Optional<Address>> addresses) {
    addressOf = addresses;
  }

  /** The version of a pledge that the controller should annul. */
  public OptionalLong toAnnul() {
    return bonds.overdue().mapToLong(Pledge.Bond::version).max();
  }

  /** The last epoch that this replica took on a pledge, which the controller should record. */
  public Optional<Epochs.Latest> toRecord() {
    return epochToRecord == 0
        ? Optional.empty()
        : Optional.of(new Epochs.Latest(context.self(), epochToRecord));
  }

  /** A disk that takes another's place must be recorded by both witnesses. */
  public void onDiskReplaced(int node) {
    held.forgetFrom(pledger -> pledger.node() == node);
  }

  /** Passes on what the controller has recorded, for any log but its own. */
  public void arbitrate(Arbitration latest) {
    if (!latest.equals(arbitration)) {
      arbitration = latest;
      held.leased = false;
      epochs.learn(context.self(), false, latest.epochs());
    }
  }

  long recordedEpoch() {
    return arbitration == null ? 0 : arbitration.epochOf(context.self());
  }

  boolean isVoid(Pledge pledge) {
    return arbitration != null && pledge.version() < arbitration.annulledAt();
  }

  /**
   * Has the controller record this replica's new epoch, and says whether it has. The replica then
   * knows of every annulment before that, and whoever is freed by a later one knows of the epoch.
   */
  boolean tryToRecordEpoch() {
    epochToRecord = arbitration == null ? 0 : context.epochs().of(context.self());
    return recordedEpoch() == epochToRecord;
  }

  /**
   * At another address the asker may be a copy whose original runs on, which must be known to both
   * witnesses.
   */
  Pledge.Held showTo(ReplicaId asker) {
    Optional<Address> address = addressOf.apply(asker.node());
    held.forgetIf(
        it ->
            it.concerns(asker)
                && !address.equals(
                    (it.from().equals(asker) ? pledgedFrom : lastSeenAt).get(asker)));
    return held.showTo(asker);
  }

  /**
   * Whether the asker, if it is new or elsewhere, would replace a holder that may still run. That
   * one must first be unable to clear anybody, who would not hear that it has been superseded.
   */
  boolean delaysTestimonyTo(ReplicaId asker, long epoch) {
    boolean replaces =
        bonds
            .inForceWith(asker, arbitration == null)
            .filter(it -> arbitration == null || it.version() >= arbitration.annulledAt())
            .filter(it -> epoch == 0 || !it.address().equals(addressOf.apply(asker.node())))
            .isPresent();
    if (replaces) {
      bonds.onReplaced(asker);
    }
    return replaces;
  }

  /** Until that is over, the replica does not know whom it shuns. */
  void onInquiry() {
    held.forgetFrom(_ -> true);
  }

  /** A restart ends no pledge. */
  void onShown(ReplicaId holder, Pledge.Held shown) {
    shown.pledges().stream()
        .filter(it -> it.from().equals(context.self()) && !isVoid(it))
        .findAny()
        .ifPresentOrElse(
            it -> bind(it.bondWith(holder, shown.process(), addressOf.apply(holder.node()))),
            () -> bonds.onNotHeld(holder, shown.process()));
  }

  /** It has stood in for a testimony. A pledger holds nothing from the one that it shuns. */
  void onUsed(Pledge pledge) {
    bonds.onNotHeld(pledge.from(), pledge.process());
  }

  /** Whoever is cleared by a pledge against it would not hear of what the pledger holds. */
  private void bind(Pledge.Bond bond) {
    bonds.add(bond);
    held.forgetFrom(bond.against()::equals);
  }

  private void suspect(ReplicaId peer) {
    if (absences.suspect(peer)) {
      lastSeenAt.put(peer, addressOf.apply(peer.node()));
    }
  }

  /** That peer has joined the log, and so has this replica. */
  void onPresent(ReplicaId peer) {
    if (absences.onPresent(peer)) {
      held.forgetIf(it -> it.against().equals(peer));
    }
    bonds.onPresent(peer);
  }

  /** A replica that has yet to join may release too. It knows the epochs once it has recovered. */
  void release(ReplicaId pledger, long nonce, boolean lost) {
    held.forgetFrom(pledger::equals);
    context.send(
        pledger, new LogMessage.Released(nonce, held.process, lost, context.epochs().all()));
  }

  /** Only once the replica has joined. It may pledge if it has caught up. */
  void receive(
      ReplicaId from, LogMessage.OfPledge message, OpenLog open, boolean caughtUp, long version) {
    switch (message) {
      case LogMessage.Probe probe -> {
        onPresent(from);
        if (!probe.answer()) {
          context.send(from, new LogMessage.Probe(true));
        }
      }
      case LogMessage.Offer offer -> {
        onPresent(from);
        suspect(offer.absent());
        if (caughtUp && !offer.holding() && absences.isAbsent(offer.absent())) {
          pledge(from, offer, open, version);
        }
      }
      case LogMessage.Leaving(ReplicaId absent) -> {
        onPresent(from);
        suspect(absent);
        bonds.onLeaving(from);
      }
      case LogMessage.Pledged(long ticket, Pledge pledge, List<Epochs.Latest> known) -> {
        epochs.learn(from, false, known);
        if (!bonds.shuns(from)
            && absences.isAbsent(pledge.against())
            && held.take(ticket, pledge)) {
          pledgedFrom.put(from, addressOf.apply(from.node()));
        }
      }
      case LogMessage.Released(
              long nonce,
              long process,
              boolean lost,
              List<Epochs.Latest> known) -> {
        epochs.learn(from, lost, known);
        bonds.onReleased(from, process, nonce);
      }
      case LogMessage.Release _ -> {}
    }
  }

  private void pledge(ReplicaId holder, LogMessage.Offer offer, OpenLog open, long version) {
    List<Members> views = open.applier.views();
    List<ReplicaId> three = List.of(context.self(), holder, offer.absent());
    if (!context.settings().trustDisk()
        && bonds.mayPledge(holder, offer.absent())
        && views.stream()
            .allMatch(it -> it.voters().size() == 3 && it.voters().containsAll(three))) {
      var pledge =
          new Pledge(
              context.self(),
              held.process,
              offer.absent(),
              arbitration == null ? 0 : bonds.versionFor(version),
              open.tail.term(),
              open.tail.last(),
              views);
      bind(pledge.bondWith(holder, offer.process(), addressOf.apply(holder.node())));
      context.marks().hit("log.pledged");
      var message = new LogMessage.Pledged(offer.ticket(), pledge, context.epochs().all());
      bonds.whenSaved(() -> open.tail.whenDurable(() -> context.send(holder, message)));
    }
  }

  /** Only once the replica has joined, and if the {@link #recordedEpoch} does not supersede it. */
  void tick(OpenLog open) {
    if (context.nanos() < probeAt) {
      return;
    }
    probeAt = context.nanos() + Ticks.HEARTBEAT_NANOS;
    List<ReplicaId> voters = open.applier.members().voters();
    if (arbitration == null) {
      bonds.reviewLeases();
    } else {
      bonds.onAnnulled(arbitration.annulledAt());
    }
    bonds.tick(open.applier.members());
    held.forgetIf(it -> isVoid(it) || !voters.contains(it.against()));
    absences.retain(voters::contains);
    pledgedFrom.keySet().retainAll(voters);
    lastSeenAt.keySet().retainAll(voters);
    bonds.shunned().forEach(this::suspect);
    if (open.isServing()) {
      voters.stream().filter(absences::isSilent).forEach(this::suspect);
    }
    absences.suspects().forEach(it -> probe(it, voters, open.isWilling()));
  }

  private void probe(ReplicaId suspect, List<ReplicaId> voters, boolean staying) {
    context.send(suspect, new LogMessage.Probe(false));
    for (ReplicaId peer : voters) {
      if (absences.isAbsent(suspect)
          && !peer.equals(suspect)
          && !peer.equals(context.self())
          && !bonds.shuns(peer)) {
        context.send(peer, staying ? held.offer(peer, suspect) : new LogMessage.Leaving(suspect));
      }
    }
  }

  /** What it is waiting for, in an operator's words; or nothing. */
  Optional<String> describe() {
    return bonds
        .overdue()
        .findFirst()
        .map(
            it ->
                "cannot work with node " + it.against().node() + " until " + awaited(it.holder()));
  }

  private String awaited(ReplicaId holder) {
    return bonds.isReleasedBy(holder)
        ? "its pledge to an earlier process of node " + holder.node() + " has lapsed"
        : "it has heard from node " + holder.node();
  }
}
