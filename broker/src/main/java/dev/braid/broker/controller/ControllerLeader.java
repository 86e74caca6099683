package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The controller's leader, for one term. It decides against committed state, one entry at a time.
 */
final class ControllerLeader {
  private static final long HOLD_NANOS = Clock.SECOND;
  private static final long REVIEW_NANOS = 200 * Clock.MILLISECOND;
  private static final long PUSH_NANOS = 10 * Clock.MILLISECOND;
  private static final int MAX_REQUESTS = 4_096;

  private record Asked(Operation operation, Optional<Ticket> ticket, Consumer<Result> done) {}

  /** An answer that waits until every log has adopted this version of the directory. */
  private record Held(long version, long until, Consumer<Result> done) {}

  private final NodeContext node;
  private final Replica replica;
  private final Directory directory;
  private final Receipts receipts;
  private final Adoptions adoptions;
  private final Liveness liveness;
  private final Hints hints;
  private final Set<Change> news = new LinkedHashSet<>();
  private final ArrayDeque<Asked> requests = new ArrayDeque<>();
  private final List<Runnable> answers = new ArrayList<>();
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** Each node's latest question, which the next commit answers. */
  private final Map<Integer, PeerMessage.ReadIndex> readIndexes = new TreeMap<>();

  private long reviewAt;
  private boolean pushing;
  private boolean deposed;

  /** The version of the directory in which nothing was found to move. */
  private long tidyVersion;

  ControllerLeader(NodeContext node, Replica replica, Directory directory, Receipts receipts) {
    this.node = node;
    this.replica = replica;
    this.directory = directory;
    this.receipts = receipts;
    this.hints = new Hints(directory);
    this.adoptions = new Adoptions(directory);
    this.liveness = new Liveness(directory, node.nanos());
  }

  void onHeartbeat(PeerMessage.Heartbeat heartbeat) {
    if (!liveness.hear(heartbeat.node(), node.nanos())) {
      return;
    }
    heartbeat.adopted().forEach(adoptions::hear);
    releaseHeld();
    heartbeat.loads().forEach(hints::hear);
    heartbeat.news().stream().filter(directory::isNews).forEach(news::add);
    int from = heartbeat.node().id();
    List<PeerMessage.Load> quietest = hints.takeFor(from, node.nanos());
    node.peers()
        .send(from, PeerMessage.Update.from(directory, heartbeat.version(), node.id(), quietest));
    propose();
  }

  void onReadIndex(int from, PeerMessage.ReadIndex question) {
    readIndexes.put(from, question);
    propose();
  }

  void perform(Operation operation, Optional<Ticket> ticket, Consumer<Result> done) {
    if (directory.clusterId() == 0) {
      done.accept(Result.Failed.of(Problem.Code.UNAVAILABLE, "the cluster is being founded"));
    } else if (operation instanceof Operation.Command && ticket.isEmpty()) {
      done.accept(receipts.issue(directory.clusterId(), replica.term(), node.host().random()));
    } else if (requests.size() + held.size() >= MAX_REQUESTS) {
      done.accept(Result.Failed.of(Problem.Code.UNAVAILABLE, "the controller is overloaded"));
    } else {
      requests.add(
          new Asked(operation, ticket.filter(_ -> operation instanceof Operation.Command), done));
      propose();
    }
  }

  /** Even a read waits for a commit, which shows that this node still leads. */
  void propose() {
    if (!replica.canPropose()) {
      return;
    }
    List<Change> changes = new ArrayList<>();
    if (directory.clusterId() == 0) {
      List<ReplicaId> founders = replica.voters();
      changes.add(
          new Change.Founded(
              node.host().random().nextLong(1, Long.MAX_VALUE),
              founders.size(),
              Math.max(founders.size(), node.settings().formatNodes())));
      changes.add(new Change.LogPlaced(Ids.CONTROLLER_LOG, founders));
    } else if (node.nanos() >= reviewAt) {
      boolean founding = directory.logs().size() == 1;
      reviewAt = node.nanos() + (founding ? PUSH_NANOS : REVIEW_NANOS);
      changes.addAll(review());
    }
    List<Receipts.Receipt> outcomes = new ArrayList<>();
    while (changes.isEmpty() && !requests.isEmpty()) {
      Asked asked = requests.poll();
      Decisions.Decision decision = decideOnce(asked, outcomes);
      changes.addAll(decision.changes());
      answers.add(() -> answer(asked, decision.result()));
    }
    readIndexes.forEach((from, question) -> answers.add(() -> answerReadIndex(from, question)));
    readIndexes.clear();
    news.stream().filter(directory::isNews).forEach(changes::add);
    news.clear();
    if (!changes.isEmpty() || !answers.isEmpty()) {
      replica.propose(Controller.encode(changes, outcomes));
    }
  }

  /** A refusal is recorded too, or a late duplicate could succeed. Only a retryable one is not. */
  private Decisions.Decision decideOnce(Asked asked, List<Receipts.Receipt> outcomes) {
    Optional<Result> earlier =
        asked.ticket.flatMap(it -> receipts.answerTo(it, directory.clusterId(), replica.term()));
    if (earlier.isPresent()) {
      return new Decisions.Decision(List.of(), earlier.get());
    }
    var decision = new Decisions(directory, node.loop().wallMillis()).decide(asked.operation);
    asked
        .ticket
        .map(it -> Receipts.Receipt.of(it, decision.result()))
        .filter(Receipts.Receipt::isFinal)
        .ifPresent(outcomes::add);
    return decision;
  }

  private void answerReadIndex(int to, PeerMessage.ReadIndex question) {
    if (deposed) {
      return;
    } else if (question.version() < directory.catalogVersion()) {
      node.peers()
          .send(to, PeerMessage.Update.from(directory, question.version(), node.id(), List.of()));
    }
    node.peers().send(to, new PeerMessage.IndexRead(question.id(), directory.catalogVersion()));
  }

  private void answer(Asked asked, Result result) {
    if (deposed) {
      asked.done.accept(interrupted());
    } else if (result instanceof Result.Done && startsAtTheEnd(asked.operation)) {
      hold(asked.done);
    } else {
      asked.done.accept(result);
    }
  }

  private static boolean startsAtTheEnd(Operation operation) {
    return switch (operation) {
      case Operation.EnsureGroup ensure -> ensure.settings().startMillis() == GroupSettings.END;
      case Operation.SeekGroup seek -> seek.startMillis() == GroupSettings.END;
      default -> false;
    };
  }

  /**
   * A group that starts at the end starts in each log when that adopts it. So the answer waits
   * until all have.
   */
  private void hold(Consumer<Result> done) {
    held.add(new Held(directory.catalogVersion(), node.nanos() + HOLD_NANOS, done));
    releaseHeld();
  }

  private void releaseHeld() {
    while (!held.isEmpty()) {
      OptionalInt laggard = adoptions.firstLogBehind(held.peek().version);
      if (laggard.isPresent() && !deposed && node.nanos() < held.peek().until) {
        return;
      }
      held.poll().done.accept(laggard.isEmpty() ? new Result.Done() : notBegun(laggard.getAsInt()));
    }
  }

  private static Result notBegun(int log) {
    return Result.Failed.of(
        Problem.Code.UNAVAILABLE, "log " + log + " has yet to mark the end for the group");
  }

  private List<Change> review() {
    long now = node.nanos();
    List<Change> changes = liveness.changes(now);
    if (!changes.isEmpty()) {
      return changes;
    }
    hints.review();
    changes.addAll(adoptions.endedLeases(now));
    Set<Integer> lost = liveness.lost(now, node.tuning().replaceAfterMillis() * Clock.MILLISECOND);
    if (directory.version() != tidyVersion || !lost.isEmpty()) {
      changes.addAll(rearrange(lost));
    }
    return changes;
  }

  /** It reads every log and lane, and with the same directory would come to the same answer. */
  private List<Change> rearrange(Set<Integer> lost) {
    Optional<PeerMessage.Rehome> move = Homes.nextMove(directory, node.host().random());
    if (!liveness.isAnyCold(node.nanos())) {
      move.ifPresent(node.peers()::sendToLeader);
    }
    List<Change> changes =
        new ArrayList<>(new Placement(directory, node.tuning().logsPerNode(), lost).decide());
    tidyVersion = move.isEmpty() && changes.isEmpty() && lost.isEmpty() ? directory.version() : 0;
    directory.logs().forEach(log -> log.replicas().forEach(it -> lost.remove(it.node())));
    lost.forEach(id -> changes.add(new Change.NodeRemoved(id)));
    return changes;
  }

  void onApplied() {
    answers.forEach(Runnable::run);
    answers.clear();
    if (!pushing) {
      pushing = true;
      // A little later, so that a burst of changes goes out to each node as one.
      node.loop().schedule(PUSH_NANOS, this::push);
    }
  }

  /** Most nodes are at one version, and share one encoding of what they lack. */
  private void push() {
    pushing = false;
    if (deposed) {
      return;
    }
    Map<Long, List<Integer>> behind = liveness.takeBehind(node.nanos());
    behind.forEach(
        (version, ids) ->
            node.peers()
                .sendToAll(ids, PeerMessage.Update.from(directory, version, node.id(), List.of())));
  }

  void onDeposed() {
    deposed = true;
    answers.forEach(Runnable::run);
    releaseHeld();
    requests.forEach(asked -> asked.done.accept(interrupted()));
  }

  private static Result interrupted() {
    return Result.Failed.of(Problem.Code.UNAVAILABLE, "the controller is changing leader");
  }
}
