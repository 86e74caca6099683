package dev.braid.broker.recovery;

import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.log.LogMessage;
import dev.braid.log.LogMessage.OfHistory.Verdict;
import dev.braid.log.Point;
import dev.braid.log.ReplicaContext;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds whether a replica has committed what its log has lost. Messages change no directory, so
 * only the logs can show that. A replica asks before it is deleted or refilled, and before it
 * follows a leader that has committed without it.
 */
public final class HistoryCheck {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryCheck.class);
  private static final int EARLY_VERDICT_FORMAT = 6;

  private final LogContext node;
  private final ReplicaContext context;
  private final Replica replica;

  /** Empty for the controller's log. */
  private final Optional<CheckedLog> log;

  private final Runnable onCompared;

  /** Null unless one is under way. */
  private LastMessages comparison;

  private Optional<Point> comparedAt = Optional.empty();
  private int followedTerm;
  private Optional<Point> kept = Optional.empty();
  private boolean lost;

  /** The last append that waits for an answer; or null. */
  private Held held;

  private record Held(ReplicaId from, long epoch, LogMessage.Append append) {}

  public HistoryCheck(
      LogContext node,
      ReplicaContext context,
      Replica replica,
      Optional<CheckedLog> log,
      Runnable onCompared) {
    this.onCompared = onCompared;
    this.node = node;
    this.context = context;
    this.replica = replica;
    this.log = log;
  }

  /** If so, the replica's folder must be set aside. */
  public boolean hasFailed() {
    return lost;
  }

  /** Whether a voter has said, since this replica was replaced, that it has all its messages. */
  public boolean isKept() {
    return kept.isPresent() && kept.equals(replica.settledAt());
  }

  public boolean allowsDeleting() {
    if (hasNothingToAsk() || isKept()) {
      return true;
    }
    if (hasStamps()) {
      listedVoters().forEach(this::ask);
    } else {
      node.metadata()
          .log(context.log())
          .ifPresent(
              it ->
                  it.voters().stream()
                      .filter(voter -> voter.node() == it.leader())
                      .forEach(leader -> compareWith(leader, it.term(), false)));
    }
    return false;
  }

  /** Passes on to the replica whatever it may hear. */
  public void receive(ReplicaId from, long epoch, LogMessage message) {
    if (log.isPresent() && !log.get().members().admits(from, message)) {
      return;
    }
    switch (message) {
      case LogMessage.AskHistory question -> log.ifPresent(it -> answer(it, from, question));
      case LogMessage.OfHistory answer -> onAnswer(from, answer);
      case LogMessage.Aside aside -> log.ifPresent(it -> it.onAside(from, aside));
      case LogMessage.Append append when !context.epochs().isSuperseded(from, epoch) ->
          onAppend(from, epoch, append);
      default -> replica.receive(from, epoch, message);
    }
  }

  private void onAppend(ReplicaId from, long epoch, LogMessage.Append append) {
    if (replica.isContradictedBy(append)) {
      lost = true;
    } else if (append.term() < replica.term() || !replica.isOpen()) {
      replica.receive(from, epoch, append);
    } else if (append.gap() && mustCompareBeforeRefilling(append)) {
      held = new Held(from, epoch, append);
      if (hasStamps()) {
        ask(from);
      } else {
        compareWith(from, append.term(), mayRefill(append));
      }
    } else if (append.term() == followedTerm) {
      replica.receive(from, epoch, append);
    } else if (beginsItsTerm(append) || !hasStamps() || hasNothingToAsk()) {
      follow(new Held(from, epoch, append));
    } else {
      held = new Held(from, epoch, append);
      ask(from);
    }
  }

  /** Such a leader has yet to apply its log, and so could not answer. */
  private static boolean beginsItsTerm(LogMessage.Append append) {
    return !append.gap()
        && append.previous().term() < append.term()
        && append.commitIndex() <= append.previous().index();
  }

  private void follow(Held first) {
    held = null;
    followedTerm = first.append.term();
    onAppend(first.from, first.epoch, first.append);
  }

  private boolean hasNothingToAsk() {
    return log.isEmpty()
        || !replica.isOpen()
        || (replica.settledAt().isPresent() && ends().isEmpty());
  }

  private boolean hasStamps() {
    return node.format().get() >= LogMessage.Aside.FORMAT;
  }

  /** If so, its sender has applied more than this replica, and can compare before it serves. */
  private boolean mayRefill(LogMessage.Append append) {
    return append.gap() && append.previous().index() >= replica.appliedIndex();
  }

  private boolean mustCompareBeforeRefilling(LogMessage.Append append) {
    return (!hasStamps() || mayRefill(append))
        && !hasNothingToAsk()
        && (comparedAt.isEmpty() || !comparedAt.equals(replica.settledAt()));
  }

  /** A leader of an earlier term may only be behind. */
  private void compareWith(ReplicaId leader, int term, boolean isAhead) {
    Optional<Point> applied = replica.settledAt().filter(it -> it.term() <= term);
    if (comparison != null || applied.isEmpty()) {
      return;
    }
    comparison =
        new LastMessages(
            node,
            log.orElseThrow(),
            leader.node(),
            isAhead,
            ends().stream().map(LogMessage.LaneEnd::lane).toList(),
            verdict -> {
              comparison = null;
              if (verdict == Verdict.UNKNOWN && hasServed(leader, term)) {
                return; // Its next append begins another comparison.
              }
              onAnswer(leader, new LogMessage.OfHistory(applied.get(), verdict));
              onCompared.run();
            });
    comparison.askNext();
  }

  /** If not, it may be silent until this replica has followed it. */
  private boolean hasServed(ReplicaId leader, int term) {
    List<ReplicaId> voters = listedVoters();
    long machines =
        voters.stream().map(it -> context.machineOf().apply(it.node())).distinct().count();
    return machines == voters.size()
        && node.metadata()
            .log(context.log())
            .filter(it -> it.leader() == leader.node() && it.term() == term)
            .isPresent();
  }

  /** Answers {@link LastMessages} for a leader that does not serve yet. */
  public void onQuestion(int from, PeerMessage.ReadToCompare question) {
    log.filter(it -> !it.leads() && isElected())
        .ifPresent(it -> LastMessages.answer(node, it, from, question));
  }

  private boolean isElected() {
    return replica.leader() == node.id();
  }

  public void onRead(PeerMessage.CopierAnswer answer) {
    if (comparison != null) {
      comparison.onAnswer(answer);
    }
  }

  private void ask(ReplicaId peer) {
    replica.settledAt().ifPresent(at -> context.send(peer, new LogMessage.AskHistory(at, ends())));
  }

  private List<LogMessage.LaneEnd> ends() {
    return log.orElseThrow().lanes().all().stream()
        .filter(it -> it.index().start() < it.end())
        .map(
            it ->
                new LogMessage.LaneEnd(
                    it.id(), it.end(), HistoryStamps.at(it.history(), it.end() - 1)))
        .toList();
  }

  /**
   * Any replica may be behind. So only a leader can say what is lost, once it has applied as much
   * as the asker, or has just committed.
   */
  private void answer(CheckedLog own, ReplicaId asker, LogMessage.AskHistory question) {
    if (isElected() && replica.appliedIndex() >= question.applied().index()) {
      reply(own, asker, question, Verdict.LOST);
    } else if (!own.leads() || hasAll(own.lanes(), question)) {
      reply(own, asker, question, Verdict.UNKNOWN);
    } else {
      own.afterACommit(() -> reply(own, asker, question, Verdict.LOST));
    }
  }

  private void reply(
      CheckedLog own, ReplicaId asker, LogMessage.AskHistory question, Verdict otherwise) {
    Verdict verdict = hasAll(own.lanes(), question) ? Verdict.KEPT : otherwise;
    context.send(asker, new LogMessage.OfHistory(question.applied(), verdict));
  }

  private static boolean hasAll(Lanes lanes, LogMessage.AskHistory question) {
    return question.lanes().stream().allMatch(its -> has(lanes, its));
  }

  private static boolean has(Lanes lanes, LogMessage.LaneEnd its) {
    Lane lane = lanes.get(its.lane());
    return lane == null
        ? lanes.isGone(its.lane())
        : !HistoryStamps.lack(
            lane.history(), lane.end(), new HistoryStamp(its.end() - 1, its.stamp()));
  }

  private void onAnswer(ReplicaId from, LogMessage.OfHistory answer) {
    if (replica.settledAt().filter(answer.applied()::equals).isEmpty()) {
      return;
    }
    lost |= answer.verdict() == Verdict.LOST;
    if (answer.verdict() == Verdict.KEPT && listedVoters().contains(from)) {
      kept = Optional.of(answer.applied()).filter(_ -> replica.mayBeDeleted());
    }
    if (!lost && held != null && held.from.equals(from) && mayFollow(held, answer.verdict())) {
      comparedAt = held.append.gap() ? Optional.of(answer.applied()) : comparedAt;
      follow(held);
    }
  }

  /**
   * A refill destroys, so it needs a verdict. But a leader of a release before format 6 gives none
   * until it serves, and may need this replica for that.
   */
  private boolean mayFollow(Held first, Verdict verdict) {
    if (verdict == Verdict.KEPT || !mayRefill(first.append)) {
      return true;
    } else if (node.facts().newestFormatOf(first.from.node()) >= EARLY_VERDICT_FORMAT) {
      return false;
    }
    LOG.warn(
        "log {}: node {} runs an older release, so this replica is refilled with no comparison",
        context.log(),
        first.from.node());
    return true;
  }

  private List<ReplicaId> listedVoters() {
    return node.metadata().log(context.log()).map(LogInfo::voters).orElse(List.of());
  }
}
