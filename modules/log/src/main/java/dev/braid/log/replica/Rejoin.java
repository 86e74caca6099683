package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that decides when a replica may take part, and with whom: what is known of its disk, its
 * inquiry, the epochs and the pledges. It also does the replica's duties as a witness.
 */
final class Rejoin {
  private static final Logger LOG = LoggerFactory.getLogger(Rejoin.class);

  /** The replica's own, which sends nothing that a pledge forbids. */
  final ReplicaContext context;

  final DiskTrust trust;
  final EpochFile epochs;
  final Pledges pledges;
  private RestartCheck restartCheck;

  /** The term that was found on a disk that has no log. */
  private int termWhileEmpty;

  Rejoin(
      ReplicaContext given,
      ReplicaFolder folder,
      Supplier<List<Members>> views,
      Supplier<Directive> directive) {
    this.trust = new DiskTrust(folder, given.settings().trustDisk());
    this.epochs = new EpochFile(given, folder, views, directive);
    this.pledges = new Pledges(given, epochs);
    this.context =
        given.sendingBy(
            (to, epoch, message) -> {
              if (pledges.maySend(to, message)) {
                given.transport().send(to, epoch, message);
              }
            });
    inquireAnew();
  }

  RestartCheck restartCheck() {
    return restartCheck;
  }

  void inquireAnew() {
    restartCheck = new RestartCheck(context, trust, epochs, pledges);
  }

  void load(Recovery recovery) {
    epochs.load(recovery);
    if (recovery.isDamaged() || recovery.remembersLoss()) {
      trust.onLoss();
    }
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
    return epochs.admits(from, epoch, message) && pledges.admits(from, epoch, message);
  }

  /** The log is null on an empty disk. */
  void testify(ReplicaId to, long nonce, OpenLog open) {
    if (open == null) {
      // It need not wait for its disk, since it will itself hear every epoch before it joins.
      context.send(to, LogMessage.Testimony.ofEmpty(nonce, termWhileEmpty, context.epochs().all()));
    } else {
      open.testify(to, nonce, trust.isLost(), epochs);
    }
  }

  boolean tryToConclude(OpenLog open, Directive directive) {
    return restartCheck.tryToConclude(open.applier.views(), open.tail.last(), directive);
  }

  void tick(OpenLog open, boolean caughtUp, List<ReplicaId> voters) {
    if (open.hasJoined()) {
      pledges.review(open, caughtUp && !trust.isMarked(), voters);
    }
    epochs.save();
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
        + pledges.describe().map(it -> "; it " + it).orElse("");
  }
}
