package dev.braid.broker.seal;

import static dev.braid.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.LaneIds;
import dev.braid.broker.lane.MarkTable;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates a seal: reserve the children in their logs, commit the seal here, then open them.
 *
 * <p>The seal's entry is the commit point. Whoever leads this log later resends the opens that the
 * seal recorded; and a reservation that no seal recorded is cancelled when its holder asks again.
 *
 * <p>For a merge across logs this is two-phase commit with presumed abort. A reservation also
 * freezes its log's parents, and opening it seals them.
 */
public final class Sealer {
  private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);

  /** The interval between resends of a message that another log is waiting for. */
  static final long RESEND_NANOS = 100 * Clock.MILLISECOND;

  private enum Phase {
    RESERVING,
    /** The attempt is aborted, or its seal has been proposed. */
    DECIDED
  }

  private static final class Attempt {
    final SealPlan plan;
    final Command.Claim claim;
    final LongConsumer done;

    /** By log. */
    final Map<Integer, PeerMessage.Reserved> answers = new TreeMap<>();

    final MarkTable frozenMarks = new MarkTable();
    Phase phase = Phase.RESERVING;
    int quorum;

    Attempt(SealPlan plan, Command.Claim claim, LongConsumer done) {
      this.plan = plan;
      this.claim = claim;
      this.done = done;
      this.quorum = plan.candidates().size();
    }
  }

  private final LeaderContext leader;
  private final SealPolicy policy;
  private final Runnable onSealed;
  private final Map<Long, Attempt> attempts = new TreeMap<>();
  private final Map<Long, Attempt> byParent = new HashMap<>();
  private final MarkTransfer markTransfer;

  /** By reservation, when an open that carried marks may be sent again. */
  private final Map<Long, Long> inTransitUntil = new HashMap<>();

  private long lastAttempt;
  private long resendAt;

  public Sealer(LeaderContext leader, SealPolicy policy, Runnable onSealed) {
    this.leader = leader;
    this.policy = policy;
    this.onSealed = onSealed;
    this.markTransfer = new MarkTransfer(leader);
  }

  public boolean isSealing(Lane lane) {
    return lane.isFrozen() || byParent.containsKey(lane.id());
  }

  /** Whether the lane is frozen, or its seal is in the log, so that nothing more can get in. */
  public boolean isClosing(Lane lane) {
    Attempt attempt = byParent.get(lane.id());
    return lane.isFrozen() || (attempt != null && attempt.phase == Phase.DECIDED);
  }

  /**
   * Calls back with the first child's ID, or with 0 if nothing was sealed; or never, if the term
   * ends.
   */
  public void begin(SealPlan plan, LongConsumer done) {
    check(
        plan.parents().stream().noneMatch(lane -> lane.isSealed() || isSealing(lane)),
        "a lane is in one seal at a time");
    Attempt attempt =
        new Attempt(plan, new Command.Claim(leader.log(), leader.number(), ++lastAttempt), done);
    attempts.put(lastAttempt, attempt);
    plan.parents().forEach(parent -> byParent.put(parent.id(), attempt));
    for (int log : plan.candidates()) {
      var reserve = new Command.Reserve(attempt.claim, plan.childrenFor(log), plan.parentsIn(log));
      leader
          .node()
          .peers()
          .sendToLeader(
              new PeerMessage.Reserve(
                  log,
                  plan.topic(),
                  reserve,
                  plan.kind(),
                  plan.messagesPerSecond(),
                  leader.lanes().namedProducers().bytes(plan.topic())));
    }
    LOG.info(
        "sealing: kind={} lanes={} range={} reason={}",
        plan.kind(),
        plan.parentIds(),
        plan.range(),
        plan.reason());
    for (SealPolicy.Quorum quorum : policy.quorums(plan)) {
      leader.schedule(quorum.afterNanos(), () -> decideIfAnswered(attempt, quorum.reservations()));
    }
    decideIfAnswered(attempt, attempt.quorum);
  }

  private void decideIfAnswered(Attempt attempt, int quorum) {
    attempt.quorum = Math.min(attempt.quorum, quorum);
    if (attempt.phase != Phase.RESERVING || attempt.answers.size() < attempt.quorum) {
      return;
    }
    attempt.phase = Phase.DECIDED;
    SealPlan plan = attempt.plan;
    Collection<PeerMessage.Reserved> answers = attempt.answers.values();
    if (answers.size() < plan.candidates().size()) {
      leader.mark("seal.reservation_late");
    }
    if (!answers.isEmpty() && !markTransfer.mayExchange(plan.topic(), attempt.frozenMarks)) {
      leader.mark("seal.too_many_named_producers");
      if (plan.kind() != Seal.Kind.SPLIT) {
        finish(attempt, 0);
        return;
      }
      answers = List.of(); // Children that stay in this log need no marks.
    }
    int frozen = answers.stream().mapToInt(it -> it.frozen().lanes().size()).sum();
    List<SealPolicy.Placement> placements =
        frozen == plan.remoteParents().size() ? policy.place(plan, answers) : List.of();
    if (!placements.isEmpty()) {
      markTransfer.propose(plan.topic(), attempt.frozenMarks);
      leader.proposals().proposeNow(seal(attempt, placements), child -> finish(attempt, child));
      return;
    } else if (plan.kind() == Seal.Kind.MERGE) {
      leader.mark("seal.merge_called_off");
    }
    finish(attempt, 0);
  }

  /**
   * Builds the seal, which names each reservation that holds a child or a frozen parent. The others
   * are cancelled.
   */
  private Command.SealLanes seal(Attempt attempt, List<SealPolicy.Placement> placements) {
    SealPlan plan = attempt.plan;
    check(placements.size() == plan.pieces().size(), "every child is placed");
    Map<Long, Integer> used = new TreeMap<>();
    List<Command.Frozen> frozen = new ArrayList<>();
    for (PeerMessage.Reserved answer : attempt.answers.values()) {
      if (!answer.frozen().lanes().isEmpty()) {
        frozen.add(answer.frozen());
        used.put(answer.reservation(), 0);
      }
    }
    List<Command.Child> children = new ArrayList<>();
    for (SealPolicy.Placement placement : placements) {
      long id = 0;
      if (placement.log() != leader.log()) {
        check(attempt.answers.containsKey(placement.log()), "a child's log has reserved for it");
        long reservation = requireNonNull(attempt.answers.get(placement.log())).reservation();
        int index = used.merge(reservation, 1, Integer::sum) - 1;
        check(index < plan.childrenFor(placement.log()), "a child's ID is one that was reserved");
        id = LaneIds.reservedId(reservation, index);
      }
      LaneInfo child = plan.child(id, plan.pieces().get(children.size()));
      children.add(new Command.Child(child, placement.readers()));
    }
    return new Command.SealLanes(
        plan.kind(),
        plan.parentsIn(leader.log()),
        frozen,
        children,
        List.copyOf(used.keySet()),
        plan.reason());
  }

  private void finish(Attempt attempt, long firstChild) {
    check(attempts.remove(attempt.claim.attempt()) != null, "a seal ends once");
    attempt.plan.parents().forEach(parent -> byParent.remove(parent.id()));
    attempt.answers.values().forEach(answer -> resolve(answer.reservation()));
    if (firstChild != 0) {
      leader.mark("seal." + attempt.plan.kind().name().toLowerCase(Locale.ROOT));
      List<Long> children =
          attempt.plan.pieces().size() == 1
              ? List.of(firstChild)
              : attempt.plan.parents().getFirst().seal().orElseThrow().children().stream()
                  .map(LaneInfo::id)
                  .toList();
      LOG.info(
          "sealed: kind={} lanes={} children={}",
          attempt.plan.kind(),
          attempt.plan.parentIds(),
          children);
    }
    onSealed.run();
    attempt.done.accept(firstChild);
  }

  /** Opens the children that a seal put in the reservation, or cancels it if none did. */
  private void resolve(long reservation) {
    if (leader.nanos() < inTransitUntil.getOrDefault(reservation, Long.MIN_VALUE)) {
      return;
    }
    Command.Open open =
        leader.lanes().openings().getOrDefault(reservation, Command.Open.cancel(reservation));
    List<Command.MergeMarks> marks = markTransfer.exportFor(open);
    if (!marks.isEmpty()) {
      inTransitUntil.put(
          reservation, leader.nanos() + RESEND_NANOS + MarkTransfer.transitNanos(marks));
    }
    leader
        .node()
        .peers()
        .sendToLeader(new PeerMessage.Open(Ids.logOf(reservation), leader.log(), open, marks));
  }

  public void onReserved(PeerMessage.Reserved reserved) {
    // A leader has applied all that earlier terms committed, but cannot speak for later ones.
    if (reserved.claim().term() > leader.number()) {
      return;
    }
    Attempt attempt = attemptOf(reserved.claim());
    if (attempt == null) {
      leader.mark("seal.reservation_resolved_late");
      resolve(reserved.reservation());
    } else if (attempt.phase == Phase.RESERVING) {
      if (attempt.answers.putIfAbsent(Ids.logOf(reserved.reservation()), reserved) == null) {
        MarkTransfer.stage(reserved.marks(), attempt.frozenMarks);
      }
      decideIfAnswered(attempt, attempt.quorum);
    }
  }

  public void onDeclined(PeerMessage.Declined declined) {
    Attempt attempt = attemptOf(declined.claim());
    if (attempt != null) {
      decideIfAnswered(attempt, 0);
    }
  }

  /** Null unless the claim's attempt is in progress. */
  private @Nullable Attempt attemptOf(Command.Claim claim) {
    return claim.term() == leader.number() ? attempts.get(claim.attempt()) : null;
  }

  public void onOpened(PeerMessage.Opened opened) {
    if (leader.lanes().openings().containsKey(opened.reservation())) {
      leader.proposals().add(new Command.Opened(opened.reservation()));
    }
  }

  public void tick(long now) {
    if (now >= resendAt) {
      resendAt = now + RESEND_NANOS;
      inTransitUntil.values().removeIf(until -> until <= now);
      markTransfer.prune();
      leader.lanes().openings().keySet().forEach(this::resolve);
    }
  }
}
