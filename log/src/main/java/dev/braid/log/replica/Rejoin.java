package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that decides when a replica may take part, and with whom: what is known of its disk, its
 * inquiry, the epochs and the pledges. It also does the replica's duties as a witness.
 */
final class Rejoin {
  private static final Logger LOG = LoggerFactory.getLogger(Rejoin.class);

  /** The replica's own, in which nothing of Raft's is sent to one that it has pledged against. */
  final ReplicaContext context;

  final DiskTrust trust;
  final Pledges pledges;
  private final Bonds bonds;
  private final EpochFile epochs;
  private Inquiry inquiry;

  /** The term that was found on a disk that has no log. */
  private int termWhileEmpty;

  Rejoin(ReplicaContext given, ReplicaFolder folder, Supplier<List<Members>> views) {
    this.bonds = new Bonds(given, folder);
    this.context = bonds.enforcedIn(given);
    this.trust = new DiskTrust(folder, context.settings().trustDisk());
    this.epochs = new EpochFile(context, folder, views);
    this.pledges = new Pledges(context, bonds, epochs);
    inquireAnew();
  }

  Inquiry inquiry() {
    return inquiry;
  }

  void inquireAnew() {
    pledges.onInquiry();
    inquiry = new Inquiry(context, trust, epochs, pledges);
  }

  void load(Recovery recovery) {
    epochs.load(recovery);
    bonds.load(recovery.bonds());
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

  /** Why it has yet to join, in an operator's words. */
  String describe(List<Members> views, Directive directive) {
    String cause = views.isEmpty() ? "has no log" : trust.isLost() ? "lost data" : "restarted";
    return cause + ", " + inquiry.describe(views, directive);
  }

  void vouch(boolean caughtUp) {
    bonds.onVouch();
    if (!caughtUp) {
      trust.vouch();
    }
  }

  void onDiskReplaced(int node) {
    inquiry.forget(node);
    pledges.onDiskReplaced(node);
  }

  /** Whether a message may be acted on. */
  boolean admits(ReplicaId from, long epoch, LogMessage message, boolean joined) {
    if (!epochs.admits(from, epoch, message)) {
      return false;
    } else if (!(message instanceof LogMessage.OfRaft)) {
      return true;
    } else if (joined) {
      pledges.onPresent(from);
    }
    return !bonds.shuns(from);
  }

  /** The log is null on an empty disk. */
  void testify(ReplicaId to, long epoch, long nonce, OpenLog open) {
    if (pledges.delaysTestimonyTo(to, epoch)) {
      context.marks().hit("log.testimony_delayed");
    } else if (open == null) {
      // It need not wait for its disk, since it will itself hear every epoch before it joins.
      context.send(to, LogMessage.Testimony.ofEmpty(nonce, termWhileEmpty, context.epochs().all()));
    } else {
      open.testify(to, nonce, trust.isLost(), pledges.showTo(to), epochs);
    }
  }

  /** It joins only once its disk has its bonds, since a vouch would later go by that alone. */
  boolean mayJoin(List<Members> views, Directive directive) {
    return inquiry.tryToConclude(views, directive) && bonds.save();
  }

  void tick(OpenLog open) {
    epochs.save();
    if (open.hasJoined()) {
      pledges.tick(open);
    }
  }
}
