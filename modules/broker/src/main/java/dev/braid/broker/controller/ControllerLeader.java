package dev.braid.broker.controller;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.SharedLimit;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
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
import java.util.function.Consumer;

/**
 * The controller's leader, for one term. It decides against committed state, one entry at a time.
 */
final class ControllerLeader {
  private static final long HOLD_NANOS = Clock.SECOND;
  private static final long REVIEW_NANOS = 200 * Clock.MILLISECOND;
  private static final long PUSH_NANOS = 10 * Clock.MILLISECOND;
  private static final int MAX_REQUESTS = 6_144;
  private static final int REQUEST_BYTES = 256;

  private record Asked(
      Operation operation, Optional<Ticket> ticket, String principal, Consumer<Result> done) {}

  /** An answer that waits until the topic's logs have adopted the change. */
  private record Held(
      ClusterMetadata.Unconfirmed change, long until, Result result, Consumer<Result> done) {}

  private final NodeContext node;
  private final Replica replica;
  private final ClusterMetadata metadata;
  private final CommandOutcomes commandOutcomes;
  private final Adoptions adoptions;
  private final Liveness liveness;
  private final PlacementHints hints;
  private final StalledRepairs stalled = new StalledRepairs();
  private final CommandOrder order = new CommandOrder();
  private final Set<MetadataChange> news = new LinkedHashSet<>();
  private final ArrayDeque<Asked> requests = new ArrayDeque<>();
  private final SharedLimit unanswered = new SharedLimit((long) MAX_REQUESTS * REQUEST_BYTES);
  private final List<Runnable> answers = new ArrayList<>();
  private final List<Held> held = new ArrayList<>();

  private long reviewAt;
  private boolean confirmationsDue;
  private boolean pushing;
  private boolean deposed;

  /** The last version of the metadata at which no replica or lane needed to move. */
  private long balancedVersion;

  ControllerLeader(
      NodeContext node,
      Replica replica,
      ClusterMetadata metadata,
      CommandOutcomes commandOutcomes) {
    this.node = node;
    this.replica = replica;
    this.metadata = metadata;
    this.commandOutcomes = commandOutcomes;
    this.hints = new PlacementHints(metadata);
    this.adoptions = new Adoptions(metadata);
    this.liveness = new Liveness(metadata, node.nanos());
  }

  void onHeartbeat(PeerMessage.Heartbeat heartbeat) {
    int from = heartbeat.node().id();
    if (!liveness.recordHeartbeat(heartbeat.node(), heartbeat.incarnation(), node.nanos())
        || heartbeat.incarnation() != metadata.incarnationOf(from)) {
      // Ignore the sender's reports, but tell it which disk is admitted.
      node.peers()
          .send(from, PeerMessage.Update.from(metadata, heartbeat.version(), node.id(), List.of()));
      propose();
      return;
    }
    liveness.observe(heartbeat, node.nanos());
    stalled.onReport(from, heartbeat.stalled(), node.nanos());
    if (heartbeat.answered() && metadata.node(heartbeat.node().id()).isEmpty()) {
      reviewAt = node.nanos(); // A node that joins would otherwise wait for its next heartbeat.
    }
    heartbeat.adopted().forEach(adopted -> confirmationsDue |= adoptions.onReport(adopted));
    releaseHeld();
    heartbeat.loads().forEach(hints::onLoad);
    heartbeat.news().stream().filter(metadata::isNews).forEach(news::add);
    List<PeerMessage.Load> quietest = hints.takeFor(from, node.nanos());
    node.peers()
        .send(from, PeerMessage.Update.from(metadata, heartbeat.version(), node.id(), quietest));
    propose();
  }

  void perform(
      Operation operation, Optional<Ticket> ticket, MemoryAccount caller, Consumer<Result> done) {
    if (metadata.clusterId() == 0) {
      done.accept(Result.Failed.of(ErrorCode.UNAVAILABLE, "the cluster is being founded"));
    } else if (operation instanceof Operation.Command && ticket.isEmpty()) {
      done.accept(issueTicket());
    } else if (!unanswered.tryCharge(caller, REQUEST_BYTES)) {
      done.accept(Result.Failed.of(ErrorCode.UNAVAILABLE, "the controller is overloaded"));
    } else {
      requests.add(
          new Asked(
              operation,
              ticket.filter(_ -> operation instanceof Operation.Command),
              caller.principal(),
              done.andThen(_ -> unanswered.release(caller, REQUEST_BYTES))));
      propose();
    }
  }

  private Result issueTicket() {
    return commandOutcomes.issue(metadata.clusterId(), replica.term(), node.host().random());
  }

  /** Even a read waits for a commit, which shows that this node still leads. */
  void propose() {
    if (!replica.canPropose()) {
      return;
    }
    List<MetadataChange> changes = new ArrayList<>();
    if (metadata.clusterId() == 0) {
      List<ReplicaId> founders = replica.voters();
      changes.add(
          new MetadataChange.Founded(
              node.host().random().nextLong(1, Long.MAX_VALUE),
              founders.size(),
              Math.max(founders.size(), node.founding().nodes())));
      changes.add(new MetadataChange.LogPlaced(Ids.CONTROLLER_LOG, founders));
    } else if (node.nanos() >= reviewAt) {
      boolean founding = metadata.logs().size() == 1;
      reviewAt = node.nanos() + (founding ? PUSH_NANOS : REVIEW_NANOS);
      changes.addAll(review());
      confirmationsDue = true;
    }
    List<CommandOutcomes.Receipt> outcomes = new ArrayList<>();
    while (changes.isEmpty() && !requests.isEmpty()) {
      Asked asked = requests.poll();
      Decisions.Decision decision = decideOnce(asked, outcomes);
      changes.addAll(decision.changes());
      answers.add(() -> answer(asked, decision.result()));
    }
    if (confirmationsDue) {
      confirmationsDue = false;
      changes.addAll(adoptions.confirmations());
    }
    news.stream().filter(metadata::isNews).forEach(changes::add);
    news.clear();
    if (!changes.isEmpty() || !answers.isEmpty()) {
      replica.propose(Controller.encode(changes, outcomes));
    }
  }

  /** A refusal is recorded too, or a late duplicate could succeed. Only a retryable one is not. */
  private Decisions.Decision decideOnce(Asked asked, List<CommandOutcomes.Receipt> outcomes) {
    Optional<Result> earlier =
        asked.ticket.flatMap(
            it -> commandOutcomes.answerTo(it, metadata.clusterId(), replica.term()));
    if (earlier.isPresent()) {
      return new Decisions.Decision(List.of(), earlier.get());
    } else if (asked.ticket.isPresent()
        && !order.admit(asked.operation, asked.ticket.get(), replica.term())) {
      node.counters().hit("controller.command_overtaken");
      return new Decisions.Decision(List.of(), issueTicket());
    }
    Decisions.Decision decision =
        asked.operation instanceof Operation.RaiseFormat(int format)
            ? raiseFormat(format)
            : decideWithinRate(asked);
    asked
        .ticket
        .map(it -> CommandOutcomes.Receipt.of(it, decision.result()))
        .filter(CommandOutcomes.Receipt::isFinal)
        .ifPresent(outcomes::add);
    return decision;
  }

  /** A refusal counts too, since deciding on it may have taken a pass over every lane. */
  private Decisions.Decision decideWithinRate(Asked asked) {
    Decisions decisions =
        new Decisions(metadata, node.quotas(), asked.principal, node.clock().millis());
    Optional<TopicInfo> topic = metadata.topic(CommandOrder.subjectOf(asked.operation));
    if (!(asked.operation instanceof Operation.Command)
        || (asked.operation instanceof Operation.EnsureGroup ensure
            && topic.flatMap(it -> metadata.group(it.id(), ensure.group())).isPresent())) {
      return decisions.decide(asked.operation);
    }
    Optional<Problem> tooFast = node.quotas().checkChanging(asked.principal);
    if (tooFast.isPresent()) {
      return new Decisions.Decision(List.of(), new Result.Failed(tooFast.get()));
    }
    Decisions.Decision decision = decisions.decide(asked.operation);
    int lanes =
        asked.operation instanceof Operation.CreateTopic create
            ? create.lanes()
            : topic.map(TopicInfo::startingLanes).orElse(0);
    node.quotas().onChange(asked.principal, decision.changes().isEmpty() ? 0 : lanes);
    return decision;
  }

  private Decisions.Decision raiseFormat(int format) {
    if (format <= metadata.format()) {
      return Decisions.Decision.of();
    }
    List<Integer> lacking = liveness.lacking(format, node.nanos());
    return lacking.isEmpty()
        ? Decisions.Decision.of(new MetadataChange.FormatRaised(format))
        : Decisions.Decision.refuse(
            ErrorCode.INVALID,
            "nodes " + lacking + " are down, or run a release without format " + format);
  }

  private void answer(Asked asked, Result result) {
    if (deposed) {
      asked.done.accept(interrupted());
      return;
    }
    Optional<ClusterMetadata.Unconfirmed> change =
        result instanceof Result.Done ? unconfirmed(asked.operation) : Optional.empty();
    change.ifPresentOrElse(
        it -> held.add(new Held(it, node.nanos() + HOLD_NANOS, result, asked.done)),
        () -> asked.done.accept(result));
  }

  /**
   * The change that logs must adopt before the operation is answered, whether this attempt or an
   * earlier one made it.
   */
  private Optional<ClusterMetadata.Unconfirmed> unconfirmed(Operation operation) {
    return switch (operation) {
      case Operation.EnsureGroup ensure -> unconfirmedGroup(ensure.topic(), ensure.group());
      case Operation.SeekGroup seek -> unconfirmedGroup(seek.topic(), seek.group());
      case Operation.AlterTopic alter ->
          metadata
              .topic(alter.topic())
              .flatMap(
                  topic -> metadata.unconfirmed(topic.id(), ClusterMetadata.Unconfirmed.RETENTION));
      default -> Optional.empty();
    };
  }

  private Optional<ClusterMetadata.Unconfirmed> unconfirmedGroup(String topic, String name) {
    return metadata
        .topic(topic)
        .flatMap(it -> metadata.group(it.id(), name))
        .flatMap(group -> metadata.unconfirmed(group.topic(), group.id()));
  }

  private void releaseHeld() {
    held.removeIf(this::tryToAnswer);
  }

  private boolean tryToAnswer(Held it) {
    if (metadata.unconfirmed(it.change.topic(), it.change.group()).isEmpty()) {
      it.done.accept(it.result);
    } else if (deposed || node.nanos() >= it.until) {
      it.done.accept(notAdopted(it.change));
    } else {
      return false;
    }
    return true;
  }

  private Result notAdopted(ClusterMetadata.Unconfirmed change) {
    OptionalInt log = adoptions.firstLogBehind(change);
    return Result.Failed.of(
        ErrorCode.UNAVAILABLE,
        (log.isPresent() ? "log " + log.getAsInt() : "a log")
            + " has yet to adopt the change, and may not keep messages for it until it has");
  }

  private List<MetadataChange> review() {
    long now = node.nanos();
    List<MetadataChange> changes = liveness.changes(now);
    if (!changes.isEmpty()) {
      return changes;
    }
    hints.review();
    changes.addAll(adoptions.endedLeases());
    Set<Integer> lost = liveness.lost(now, node.tuning().replaceAfterMillis() * Clock.MILLISECOND);
    if (metadata.version() != balancedVersion || !lost.isEmpty()) {
      changes.addAll(rearrange(lost));
    }
    return changes;
  }

  /** Scans every log and lane, so the caller skips it while the metadata is unchanged. */
  private List<MetadataChange> rearrange(Set<Integer> lost) {
    Optional<PeerMessage.Rehome> move = HomeBalancer.nextMove(metadata, node.host().random());
    if (!liveness.isAnyCold(node.nanos())) {
      move.ifPresent(node.peers()::sendToLeader);
    }
    Set<Integer> leaderless = liveness.leaderless(node.nanos());
    List<MetadataChange> changes =
        new ArrayList<>(
            new Placement(metadata, node.tuning().logsPerNode(), lost, leaderless, stalled)
                .decide());
    boolean moving = !metadata.logs().stream().allMatch(LogInfo::isSettled);
    balancedVersion =
        move.isEmpty() && changes.isEmpty() && lost.isEmpty() && !moving ? metadata.version() : 0;
    lost.removeIf(id -> liveness.isHeard(id, node.nanos()));
    metadata.logs().forEach(log -> log.replicas().forEach(it -> lost.remove(it.node())));
    lost.forEach(id -> changes.add(new MetadataChange.NodeRemoved(id)));
    return changes;
  }

  void onApplied() {
    answers.forEach(Runnable::run);
    answers.clear();
    releaseHeld();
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
                .sendToAll(ids, PeerMessage.Update.from(metadata, version, node.id(), List.of())));
  }

  void onDeposed() {
    deposed = true;
    answers.forEach(Runnable::run);
    releaseHeld();
    requests.forEach(asked -> asked.done.accept(interrupted()));
  }

  private static Result interrupted() {
    return Result.Failed.of(ErrorCode.UNAVAILABLE, "the controller is changing leader");
  }
}
