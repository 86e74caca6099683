package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.Partner;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Decides when a replica names a {@link Partner}. Any choice is safe, but a partner that then loses
 * its power costs a vouch. So it names one only while that answers, and only as it stops or once
 * the outage has lasted: failures with one cause come close together. See journal/resuming.md.
 */
final class PartnerChoice {
  private static final long LASTING_NANOS = 15 * Clock.SECOND;

  /** Followers do not hear each other, so a voter's return may show only in that its signs end. */
  private static final long OUT_NANOS = 2 * Clock.SECOND;

  /** It keeps asking, since the partner may restart. */
  private static final long ASK_NANOS = 250 * Clock.MILLISECOND;

  private static final int MOST_UNANSWERED = 6;

  private final ReplicaContext context;
  private final EpochFile epochs;
  private final Pledges pledges;

  /** When a node first and last refused a connection, or was listed as down. */
  private record Signs(long first, long last) {}

  private final Map<Integer, Signs> outAt = new TreeMap<>();

  /** The one other voter that is not out; or null. */
  private ReplicaId wanted;

  private ReplicaId absent;
  private boolean stopping;
  private long askAt = Long.MIN_VALUE;
  private int unanswered;

  PartnerChoice(ReplicaContext context, EpochFile epochs, Pledges pledges) {
    this.context = context;
    this.epochs = epochs;
    this.pledges = pledges;
  }

  void onOut(int node) {
    long now = context.nanos();
    outAt.put(node, new Signs(outAt.containsKey(node) ? outAt.get(node).first : now, now));
  }

  void onHeard(int node) {
    if (!outAt.isEmpty()) {
      outAt.remove(node);
    }
  }

  void onJoined() {
    epochs
        .partner()
        .map(Partner::absent)
        .filter(pledges::isSilent)
        .ifPresent(it -> onOut(it.node()));
  }

  /** Says whether a partner is to be had. */
  boolean onStopping() {
    stopping = true;
    return wanted != null && unanswered < MOST_UNANSWERED;
  }

  /** Only once the replica has joined. */
  void review(List<Members> views, boolean keepsMemos) {
    pledges.absent().forEach(it -> onOut(it.node()));
    outAt.values().removeIf(it -> context.nanos() - it.last > OUT_NANOS);
    wanted = null;
    // A node that trusts its disk needs no memo, and a partner could only hold it up.
    if (!outAt.isEmpty() && keepsMemos && !context.settings().trustDisk()) {
      choose(views);
    }
    if (wanted == null || unanswered >= MOST_UNANSWERED) {
      epochs.name(Optional.empty());
    }
    if (wanted != null && (stopping || epochs.partner().isPresent() || hasLasted())) {
      ask();
    }
  }

  private boolean hasLasted() {
    return context.nanos() - outAt.get(absent.node()).first >= LASTING_NANOS;
  }

  private void choose(List<Members> views) {
    List<ReplicaId> voters = views.getFirst().voters();
    List<ReplicaId> others = voters.stream().filter(it -> !it.equals(context.self())).toList();
    List<ReplicaId> out = others.stream().filter(it -> outAt.containsKey(it.node())).toList();
    if (out.size() == 1
        && others.size() == 2
        && voters.size() == 3
        && Pledges.allHave(views, voters)) {
      absent = out.getFirst();
      wanted = others.get(1 - others.indexOf(absent));
    }
  }

  private void ask() {
    if (context.nanos() >= askAt) {
      askAt = context.nanos() + ASK_NANOS;
      unanswered = Math.min(unanswered + 1, MOST_UNANSWERED);
      context.send(wanted, new LogMessage.AskForPartner());
    }
  }

  void onOffer(ReplicaId from, long process) {
    if (from.equals(wanted)) {
      unanswered = 0;
      epochs.name(Optional.of(new Partner(from, process, absent)));
    }
  }
}
