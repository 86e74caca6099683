package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Processes;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that decides when a replica may take part, and with whom: what is known of its disk, its
 * inquiry, the epochs, the pledges and the memo. It also does the replica's duties as a witness.
 */
final class Rejoin {
  private static final Logger LOG = LoggerFactory.getLogger(Rejoin.class);

  /**
   * The replica's own, which sends nothing that a pledge forbids, or that the memo has yet to
   * cover.
   */
  final ReplicaContext context;

  final DiskTrust trust;
  final EpochFile epochs;
  final Pledges pledges;
  final Memo memo;
  final PartnerChoice partners;
  private final Processes processes;
  private RestartCheck restartCheck;

  /** The term that was found on a disk that has no log. */
  private int termWhileEmpty;

  Rejoin(
      ReplicaContext given,
      ReplicaFolder folder,
      Supplier<List<Members>> views,
      Supplier<Directive> directive) {
    this.trust = new DiskTrust(folder, given.settings().trustDisk());
    this.memo = new Memo(folder.memos(), folder.name, trust);
    this.epochs = new EpochFile(given, folder, memo, views, directive);
    this.processes = folder.processes();
    this.pledges = new Pledges(given, epochs);
    this.partners = new PartnerChoice(given, epochs, pledges);
    this.context =
        given.sendingBy(
            (to, epoch, message) -> {
              if (pledges.maySend(to, message)) {
                memo.update();
                given.transport().send(to, epoch, message);
              }
            });
    inquireAnew();
  }

  RestartCheck restartCheck() {
    return restartCheck;
  }

  void inquireAnew() {
    restartCheck = new RestartCheck(context, trust, epochs, pledges, memo);
  }

  /** Another disk may have acted as this replica. */
  void distrust() {
    trust.endVouch();
    memo.erase();
    inquireAnew();
  }

  /** False while a memo is on its way, which the next process would need. */
  boolean prepareToStop() {
    return !partners.onStopping() || memo.exists() || trust.isMarked();
  }

  /** Takes another's record of this replica's epoch, and says whether that undoes its joining. */
  boolean isUndoneBy(long recorded) {
    boolean superseded = restartCheck.isSupersededBy(recorded);
    if (superseded) {
      restartCheck.onSuperseded();
    }
    return superseded && restartCheck.isOver();
  }

  /** At each tick, while there is a log. */
  void review(OpenLog open, boolean caughtUp, List<ReplicaId> listed) {
    if (open.hasJoined()) {
      pledges.review(open, caughtUp && !trust.isMarked(), listed);
      partners.review(open.applier.views(), memo.canBeKept());
      memo.begin(restartCheck);
    }
    epochs.save();
  }

  void load(Recovery recovery) {
    if (recovery.isDamaged() || recovery.remembersLoss()) {
      trust.onLoss();
    }
    memo.load(recovery);
    epochs.load(recovery);
  }

  /** The folder has been tidied. */
  void onRecovered(Recovery recovery) {
    termWhileEmpty = recovery.term();
    if (recovery.isDamaged()) {
      LOG.warn(
          "log {}: the disk is damaged; what it lost will come from the other replicas",
          context.log());
      context.marks().hit("log.damage_at_recovery");
      inquireAnew();
    } else if (recovery.isTorn()) {
      context.marks().hit("log.torn_tail");
    }
  }

  /** Whether a message may be acted on. */
  boolean admits(ReplicaId from, long epoch, LogMessage message) {
    partners.onHeard(from.node());
    if (memo.exists()
        && restartCheck.isOver()
        && epochs.partner().orElseThrow().absent().equals(from)) {
      memo.erase(); // So the partner has all that is committed while a memo lasts.
    }
    return epochs.admits(from, epoch, message) && pledges.admits(from, epoch, message);
  }

  void receive(ReplicaId from, long epoch, LogMessage.OfPartner message) {
    switch (message) {
      case LogMessage.AskForPartner _ when restartCheck.isOver() ->
          context.send(from, new LogMessage.PartnerOffered(processes.offer()));
      case LogMessage.PartnerOffered(long process)
          when restartCheck.isOver() && !context.epochs().isSuperseded(from, epoch) -> {
        partners.onOffer(from, process);
        epochs.whenSaved(() -> memo.begin(restartCheck));
      }
      case LogMessage.AskIfEnded(long process) when hasEnded(process) ->
          context.send(from, new LogMessage.Ended(process));
      case LogMessage.Ended(long process) -> restartCheck.hold.onEnded(process);
      default -> {}
    }
  }

  private boolean hasEnded(long process) {
    return processes.hasEnded(process);
  }

  /** The log is null on an empty disk. */
  void testify(ReplicaId to, long nonce, OpenLog open) {
    if (!restartCheck.isOver() && restartCheck.hold.isOn(to)) {
      context.marks().hit("log.testimony_held");
    } else if (open == null) {
      // It need not wait for its disk, since it will itself hear every epoch before it joins.
      context.send(
          to,
          LogMessage.Testimony.ofEmpty(nonce, termWhileEmpty, context.epochs().all())
              .by(processes.own()));
    } else {
      open.testify(to, nonce, trust.isLost(), processes.own(), epochs);
    }
  }

  /** What it may still be waiting for once it has joined. */
  Optional<String> describeJoined(OpenLog open) {
    boolean stuck =
        !restartCheck.isCoveredBy(open.tail.last())
            && open.leader().isEmpty()
            && open.applier.views().getLast().voters().contains(context.self());
    return pledges.describe().or(() -> restartCheck.describeCatchingUp().filter(_ -> stuck));
  }

  /** Why it has yet to join, in an operator's words. */
  String describe(List<Members> views, Directive directive) {
    String cause = views.isEmpty() ? "has no log" : trust.isLost() ? "lost data" : "restarted";
    return cause
        + ", "
        + restartCheck.describe(views, directive)
        + restartCheck.silentPartner().map(it -> "; it " + OfReplica.awaitingEndOf(it)).orElse("")
        + pledges.describe().map(it -> "; it " + it).orElse("");
  }
}
