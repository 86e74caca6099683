package dev.braid.broker.controller;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.RolledBackException;
import dev.braid.broker.cluster.Adopted;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Tenant;
import dev.braid.log.Arbitration;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The controller's leader, for one term. It decides against committed state, one entry at a time.
 */
final class ControllerLeader {
  private static final long REVIEW_NANOS = 200 * Clock.MILLISECOND;

  private static final long EXCHANGE_NANOS = 2 * Clock.SECOND;

  private static final Codec<Change> CHANGE = Codec.of(Change.class);

  /** Only a whole metadata comes near this. */
  static final int DECISION_BYTES = Entry.MAX_BODY_BYTES * 15 / 32;

  /** The other half is for one decision, and what is committed with it. */
  private static final int NEWS_BYTES = Entry.MAX_BODY_BYTES / 2;

  private static final int MAX_REQUESTS = 4_096;

  private record Asked(
      Operation operation,
      Optional<Ticket> ticket,
      Tenant tenant,
      OptionalLong start,
      Consumer<Result> committed,
      Consumer<Result> done) {}

  private final NodeContext node;
  private final Replica replica;
  private final ClusterMetadata metadata;
  private final Receipts receipts;
  private final Restarts restarts;
  private final int foundingNodes;
  private final Adoptions adoptions;
  final StartTimes starts;
  final GuardedDeletes deletes;
  final RefusedNodes refused;
  private final Liveness liveness;
  private final Broadcast broadcast;
  private final LostChanges lostChanges;
  private final Hints hints;
  private final NodeUses uses;
  private final Absences absences;
  private final LoadShares loadShares;
  private final StalledRepairs stalled = new StalledRepairs();
  private final CommandOrder order = new CommandOrder();
  private final Set<Change> news = new LinkedHashSet<>();

  /**
   * News of epochs, on which a replica may join by a pledge. It waits for one commit. By then this
   * leader knows of any restart that could have cost the log that pledge's release.
   */
  private final Set<Change> epochNews = new LinkedHashSet<>();

  private final Set<PeerMessage.Introduce> strangers = new LinkedHashSet<>();
  private final ArrayDeque<Asked> requests = new ArrayDeque<>();
  private final List<Runnable> answers = new ArrayList<>();
  private final HeldAnswers held;

  private long reviewAt;
  private long exchangeAt;
  private boolean confirmationsDue;

  private boolean begun;
  private boolean deposed;

  /** The version of the metadata in which nothing was found to move. */
  private long tidyVersion;

  /**
   * A log has adopted more than this replica has applied. Either it has been deposed, and will
   * commit nothing more, or it has lost a catalog that no saved metadata has.
   */
  private boolean behindANode;

  private long highestCatalogVersion;

  ControllerLeader(
      NodeContext node,
      Replica replica,
      ClusterMetadata metadata,
      Receipts receipts,
      Restarts restarts,
      PlannedStops stops,
      int foundingNodes) {
    this.foundingNodes = foundingNodes;
    this.restarts = restarts;
    this.node = node;
    this.replica = replica;
    this.metadata = metadata;
    this.receipts = receipts;
    this.lostChanges = new LostChanges(node, metadata);
    this.refused = new RefusedNodes(node, metadata, lostChanges);
    this.hints = new Hints(node, metadata);
    this.uses = new NodeUses(metadata);
    this.loadShares = new LoadShares(node);
    this.adoptions = new Adoptions(metadata);
    this.starts = new StartTimes(node, metadata, replica.term());
    this.deletes = new GuardedDeletes(node, metadata, this::propose);
    this.held = new HeldAnswers(node.loop(), metadata, adoptions);
    this.liveness = new Liveness(metadata, node.nanos());
    this.absences = new Absences(node, metadata, liveness, uses, stops);
    this.broadcast = new Broadcast(node, metadata, liveness);
  }

  void onHeartbeat(PeerMessage.Heartbeat heartbeat) {
    int from = heartbeat.node().id();
    restarts.hear(from, heartbeat.controllerEpochs());
    boolean forked = metadata.lacks(heartbeat.point());
    if (forked || heartbeat.version() > metadata.version()) {
      // If this replica still leads, that node is of another history, or will be once a term has
      // begun in this one. It does not count. It is sent this metadata, to judge the fork.
      if (forked && restarts.isRecorded()) {
        refused.onRefused(heartbeat.node(), heartbeat.incarnation());
        node.peers().answer(heartbeat, metadata, node.id(), LogLoads.UNKNOWN);
      }
      propose();
      return;
    } else if (!liveness.hear(heartbeat, node.nanos())
        || heartbeat.incarnation() != metadata.incarnationOf(from)
        || heartbeat.version() < metadata.lastChanges().lastDisplaced()) {
      // Its news does not count, but it must learn which disks and replicas do.
      node.peers().answer(heartbeat, metadata, node.id(), LogLoads.UNKNOWN);
      propose();
      return;
    }
    lostChanges.hear(heartbeat);
    refused.onAccepted(heartbeat).ifPresent(news::add);
    for (Adopted adopted : heartbeat.adopted()) {
      highestCatalogVersion = Math.max(highestCatalogVersion, adopted.version());
    }
    liveness.observe(heartbeat, node.nanos());
    stalled.hear(from, heartbeat.stalled(), node.nanos());
    if (heartbeat.answered() && metadata.node(heartbeat.node().id()).isEmpty()) {
      reviewAt = node.nanos(); // A node that joins would otherwise wait for its next heartbeat.
    }
    heartbeat.adopted().forEach(adopted -> confirmationsDue |= adoptions.hear(adopted));
    held.release();
    hints.hear(heartbeat);
    heartbeat.loads().forEach(loadShares::hear);
    uses.hear(from, heartbeat.use());
    heartbeat.news().stream()
        .filter(metadata::isNews)
        .forEach(it -> (hasEpochs(it) ? epochNews : news).add(it));
    LogLoads loads = hints.takeFor(from, node.nanos());
    broadcast.answer(heartbeat, loads);
    propose();
  }

  private static boolean hasEpochs(Change change) {
    return change instanceof Change.Arbitrated it && !(it.request() instanceof Arbitration.Release);
  }

  /** It is answered after a commit, since a deposed leader may just not have heard of it. */
  void onStranger(PeerMessage.Introduce stranger) {
    strangers.add(stranger);
    propose();
  }

  void onOffer(PeerMessage.Offer offer) {
    lostChanges.onOffer(offer);
    propose();
  }

  void onFolderReport(Change change) {
    news.add(change);
    propose();
  }

  private void afterCommit(Runnable task) {
    answers.add(
        () -> {
          if (!deposed) {
            task.run();
          }
        });
  }

  /** What is {@code committed} takes effect, even if its answer is that some log is unavailable. */
  void perform(
      Operation operation,
      Optional<Ticket> ticket,
      Tenant tenant,
      Consumer<Result> committed,
      Consumer<Result> done) {
    if (metadata.clusterId() == 0) {
      done.accept(Result.Failed.of(Problem.Code.UNAVAILABLE, "the cluster is being founded"));
    } else if (operation instanceof Operation.Command && ticket.isEmpty()) {
      done.accept(issueTicket());
    } else if (requests.size() + held.size() + starts.size() >= MAX_REQUESTS) {
      done.accept(Result.Failed.of(Problem.Code.UNAVAILABLE, "the controller is overloaded"));
    } else {
      Optional<Ticket> used = ticket.filter(_ -> operation instanceof Operation.Command);
      starts.place(
          operation,
          done,
          start -> {
            requests.add(new Asked(operation, used, tenant, start, committed, done));
            propose();
          });
    }
  }

  private Result issueTicket() {
    return receipts.issue(metadata.clusterId(), replica.term(), node.host().random());
  }

  /** Even a read waits for a commit, which shows that this node still leads. */
  void propose() {
    if (!replica.canPropose()) {
      return;
    }
    behindANode = highestCatalogVersion > metadata.catalogVersion();
    if (behindANode) {
      replica.propose(Controller.encode(List.of(), List.of(), restarts.recorded(), node.format()));
      return;
    }
    Restarts.Verdict verdict = restarts.judge(replica, node.nanos());
    if (verdict == Restarts.Verdict.UNKNOWN) {
      return;
    }
    List<Change> changes = opening(verdict == Restarts.Verdict.MAYBE_TWO);
    Optional<Change> lost =
        changes.isEmpty() ? lostChanges.decide(this::afterCommit) : Optional.empty();
    if (metadata.clusterId() == 0) {
      List<ReplicaId> founders = replica.voters();
      changes.add(
          new Change.Founded(
              node.host().random().nextLong(1, Long.MAX_VALUE),
              founders.size(),
              Math.max(founders.size(), foundingNodes)));
      changes.add(new Change.LogPlaced(Ids.CONTROLLER_LOG, founders));
      changes.addAll(FormatUpgrade.ofFounding(node.settings().foundingFormat()));
    } else if (lost.isPresent()) {
      changes.addAll(recovery(lost.get()));
    } else if (node.nanos() >= reviewAt) {
      boolean founding = metadata.logs().size() == 1;
      reviewAt = node.nanos() + (founding ? Broadcast.LINGER_NANOS : REVIEW_NANOS);
      changes.addAll(review());
      confirmationsDue = true;
    }
    changes.addAll(changes.isEmpty() ? deletes.reopenings() : List.of());
    List<Receipts.Receipt> outcomes = new ArrayList<>();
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
    takeNews(changes);
    strangers.forEach(stranger -> afterCommit(() -> refused.refuse(stranger)));
    strangers.clear();
    news.addAll(epochNews);
    epochNews.clear();
    if (!changes.isEmpty() || !answers.isEmpty() || !news.isEmpty() || !restarts.isRecorded()) {
      replica.propose(Controller.encode(changes, outcomes, restarts.current(), node.format()));
    }
  }

  /** In a new term, no replica hears from an intact log until its node has closed the displaced. */
  private List<Change> recovery(Change change) {
    if (change instanceof Change.Recovered it && !it.displaced().isEmpty()) {
      forgetNews();
      answers.add(this::forgetNews); // What comes before the commit may be theirs too.
      return List.of(change, newTerm());
    }
    return List.of(change);
  }

  private Change newTerm() {
    return new Change.TermBegun(node.host().random().nextLong(1, Long.MAX_VALUE));
  }

  /** A leader that stalled may go on in a term of which the others have lost the end. */
  private List<Change> opening(boolean mayHaveLostCommits) {
    List<Change> changes = new ArrayList<>();
    if (!begun || mayHaveLostCommits) {
      begun = true;
      changes.add(newTerm());
    }
    if (mayHaveLostCommits) {
      changes.add(new Change.ControllerRestarted());
      // Any pledge may have been released. Whoever runs on will pledge anew.
      changes.addAll(metadata.arbitrations().releasesOfAll());
      // So may one that has yet to be committed. What still holds will come again.
      forgetNews();
    }
    return changes;
  }

  private void forgetNews() {
    news.clear();
    epochNews.clear();
  }

  /** Whatever does not fit in this entry comes again, with its log's next heartbeat. */
  private void takeNews(List<Change> changes) {
    long bytes = 0;
    for (Change change : news) {
      if (metadata.isNews(change)) {
        int size = CHANGE.encode(change).length;
        if (bytes + size <= NEWS_BYTES) {
          bytes += size;
          changes.add(change);
        }
      }
    }
    news.clear();
  }

  /** A refusal is recorded too, or a late duplicate could succeed. Only a retryable one is not. */
  private Decisions.Decision decideOnce(Asked asked, List<Receipts.Receipt> outcomes) {
    Optional<Result> earlier =
        asked.ticket.flatMap(it -> receipts.answerTo(it, metadata.clusterId(), replica.term()));
    Optional<Result> instead = earlier.or(() -> asked.ticket.flatMap(it -> outOfTurn(asked, it)));
    if (instead.isPresent()) {
      return new Decisions.Decision(List.of(), instead.get());
    }
    var wanted =
        asked.operation instanceof Operation.RaiseFormat(int format)
            ? new FormatUpgrade(node, metadata, liveness).decide(format)
            : new Decisions(metadata, asked.start, asked.tenant, node.clock().millis())
                .decide(asked.operation);
    var decision =
        lostChanges.permit(uses.permit(deletes.permit(asked.operation, asked.ticket, wanted)));
    asked
        .ticket
        .map(it -> Receipts.Receipt.of(it, decision.result()))
        .filter(Receipts.Receipt::isFinal)
        .ifPresent(outcomes::add);
    return decision;
  }

  /** The answer to a command whose turn it is not. */
  private Optional<Result> outOfTurn(Asked asked, Ticket ticket) {
    CommandOrder.Verdict verdict =
        order.admit(
            asked.operation,
            asked.tenant.principal(),
            ticket,
            receipts.nextNumber(),
            replica.term(),
            node.nanos());
    return switch (verdict) {
      case EXECUTE -> Optional.empty();
      case OVERTAKEN -> {
        node.marks().hit("controller.command_overtaken");
        yield Optional.of(issueTicket());
      }
      case WAIT ->
          Optional.of(
              Result.Failed.of(
                  Problem.Code.UNAVAILABLE,
                  "an earlier command about this topic or node goes first"));
    };
  }

  private void answer(Asked asked, Result result) {
    if (deposed) {
      asked.done.accept(interrupted());
    } else {
      asked.committed.accept(result);
      held.answer(asked.operation, result, asked.done);
    }
  }

  private List<Change> review() {
    long now = node.nanos();
    List<Change> changes = liveness.changes(now);
    absences
        .lostToTheController()
        .filter(_ -> changes.isEmpty())
        .ifPresent(it -> changes.addAll(placement(it, Set.of()).repairController()));
    if (!changes.isEmpty()) {
      return changes;
    }
    hints.review();
    news.addAll(refused.review(now));
    lostChanges.tellUnseenNodes();
    changes.addAll(adoptions.endedLeases());
    boolean anyLost = !absences.lost().isEmpty();
    if (metadata.version() != tidyVersion || anyLost || stalled.hasAnyStalledLately()) {
      changes.addAll(rearrange(absences.review()));
    }
    return changes.isEmpty() ? shareWithAddedNodes() : changes;
  }

  private List<Change> shareWithAddedNodes() {
    long now = node.nanos();
    if (!node.wasAdded(metadata.logs().size() - 1) || liveness.isAnyCold(now)) {
      loadShares.restartRound();
      return List.of();
    }
    loadShares.moves().forEach(node.peers()::sendToLeader);
    if (now < exchangeAt) {
      return List.of();
    }
    exchangeAt = now + EXCHANGE_NANOS;
    return placement(Absences.Verdict.ofLost(Set.of()), Set.of())
        .exchange(new ByteShares(node, metadata, uses).exchanges());
  }

  private Placement placement(Absences.Verdict absent, Set<Integer> leaderless) {
    return new Placement(metadata, node.tuning().logsPerNode(), absent, leaderless, stalled);
  }

  /** It reads every log and lane, and with the same directory would come to the same answer. */
  private List<Change> rearrange(Absences.Verdict absent) {
    Set<Integer> lost = absent.lost();
    Optional<PeerMessage.Rehome> move =
        Homes.nextMove(metadata, hints::messagesPerSecond, node.host().random());
    if (!liveness.isAnyCold(node.nanos())) {
      move.ifPresent(node.peers()::sendToLeader);
    }
    Set<Integer> leaderless = liveness.leaderless(node.nanos());
    List<Change> changes = new ArrayList<>(placement(absent, leaderless).decide());
    boolean moving = !metadata.logs().stream().allMatch(LogInfo::isSettled);
    tidyVersion =
        move.isEmpty()
                && changes.isEmpty()
                && lost.isEmpty()
                && !moving
                && !stalled.hasAnyStalledLately()
            ? metadata.version()
            : 0;
    lost.removeIf(id -> liveness.isHeard(id, node.nanos()));
    metadata.logs().forEach(log -> log.replicas().forEach(it -> lost.remove(it.node())));
    changes.addAll(LostNodes.forget(lost, metadata));
    return changes;
  }

  void onApplied() {
    check(!deposed, "a deposed leader answers nothing as committed");
    if (behindANode) {
      throw new RolledBackException(Ids.CONTROLLER_LOG, "a node has a newer directory");
    }
    lostChanges.onApplied();
    refused.forgetListed();
    lostChanges.tellUnseenNodes();
    answers.forEach(Runnable::run);
    answers.clear();
    held.release();
    broadcast.onApplied();
  }

  void onDeposed() {
    deposed = true;
    broadcast.stop();
    deletes.stop();
    answers.forEach(Runnable::run);
    held.releaseAll();
    requests.forEach(asked -> asked.done.accept(interrupted()));
    starts.failAll(interrupted());
  }

  private static Result interrupted() {
    return Result.Failed.of(Problem.Code.UNAVAILABLE, "the controller is changing leader");
  }
}
