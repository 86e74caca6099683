package dev.braid.broker.replica;

import dev.braid.broker.access.OpenCommands;
import dev.braid.broker.cluster.Adopted;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.NodeFacts;
import dev.braid.broker.cluster.Outbox;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Tenant;
import dev.braid.broker.group.DeliveryManager;
import dev.braid.broker.group.Forwarding;
import dev.braid.broker.group.UnreadCheck;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.broker.intake.ArrivingFrame;
import dev.braid.broker.intake.Imports;
import dev.braid.broker.intake.Intake;
import dev.braid.broker.intake.StandbyIntake;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.LogDelay;
import dev.braid.broker.load.Meter;
import dev.braid.broker.load.Meters;
import dev.braid.broker.load.Surges;
import dev.braid.broker.recovery.RepeatAudit;
import dev.braid.broker.retention.Housekeeper;
import dev.braid.broker.seal.SealBudget;
import dev.braid.broker.seal.SealPlanner;
import dev.braid.broker.seal.WatermarkExports;
import dev.braid.broker.seal.WatermarkImports;
import dev.braid.log.Standing;
import dev.braid.log.Ticks;
import dev.braid.log.store.Entry;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The duties of a log's leader, wired together for one term. */
final class Leader {
  private static final long KEEP_NANOS = Clock.SECOND;
  private static final long LONGEST_REST_NANOS = 200 * Clock.MILLISECOND;

  private final LeaderContext context;
  private final LogDelay delay;
  private final DeliveryManager deliveries;
  final Forwarding forwarding;
  private final SealPlanner planner;
  private final Intake intake;
  private final Housekeeper housekeeper;
  private final WatermarkExports exports;
  private final WatermarkImports imports;
  private final LaneReads reads;
  final Surges surges;
  final RepeatAudit repeats;
  BooleanSupplier mayHaveAnOldCatalog;
  private final LeadProofs proofs;
  private final PartitionCalls partitions;
  final OpenCommands commands = new OpenCommands();
  private final CallsUnderWay calls = new CallsUnderWay();
  private final Imports restores;
  private final StandbyIntake standbys;
  private long shape;
  private long keepAt;
  private boolean offered;
  private boolean watching;

  Leader(
      LeaderContext context,
      WorkerRegistry registry,
      SealBudget seals,
      Supplier<Routes> leaderHint) {
    NodeFacts facts = context.node().facts();
    Outbox outbox = context.node().peers();
    Meters meters = new Meters(context.node().loop(), context.tuning());
    this.context = context;
    this.delay = meters.delay();
    this.surges = meters.surges();
    this.deliveries = new DeliveryManager(context, registry, meters, this::afterACommit);
    this.forwarding = new Forwarding(context, deliveries);
    this.planner =
        new SealPlanner(context, meters, deliveries, seals, facts::loads, outbox::beatSoon);
    this.intake =
        new Intake(
            context, meters, planner, leaderHint, deliveries::onTraced, deliveries::readLane);
    this.reads = new LaneReads(context);
    this.repeats = new RepeatAudit(context.node(), context.lanes());
    this.proofs = new LeadProofs(context);
    this.partitions = new PartitionCalls(context, reads, proofs);
    this.restores = intake.newImports();
    this.standbys = new StandbyIntake(context, intake, meters, this::onOffered);
    this.exports = new WatermarkExports(context);
    this.imports = new WatermarkImports(context, intake.nameQuota()::isBelowCeiling);
    this.housekeeper =
        new Housekeeper(context, facts::saved, deliveries::arrearsOf, outbox::beatSoon);
  }

  void start() {
    deliveries.start();
    tick();
  }

  void stop() {
    commands.onDeposed();
    context.proposals().close();
    intake.close();
    proofs.close();
    partitions.close();
    repeats.stop();
  }

  void apply(Entry entry, byte[] frame) {
    context.proposals().onCommitted();
    deliveries.onCommitted();
    context.lanes().apply(entry, frame, context.proposals());
    intake.onApplied();
    deliveries.onApplied();
    forwarding.pump();
    partitions.onApplied();
    if (shape != context.lanes().shape()) {
      shape = context.lanes().shape();
      planner.onLanesChanged();
      intake.release();
      imports.review();
      exports.serveNext();
    }
  }

  void setStanding(Standing standing, int peersDelayMillis) {
    planner.setStanding(standing, peersDelayMillis);
  }

  int delayMillis() {
    return LogLoads.recentMillis(delay.peakMillis(), delay.millis());
  }

  void onAnnouncing(int topic, String key) {
    planner.sealer().onAnnouncing(topic, key);
  }

  boolean isSlowForItsLoad() {
    return planner.isSlowForItsLoad();
  }

  void onRest() {
    context.proposals().flush();
  }

  void onMetadataChanged() {
    housekeeper.adopt(mayHaveAnOldCatalog);
  }

  private void tick() {
    long began = context.nanos();
    housekeeper.adopt(mayHaveAnOldCatalog);
    deliveries.tick();
    forwarding.tick();
    planner.tick();
    deliveries.onQueueing(delay.queueingMillis());
    intake.tick();
    imports.review();
    if (context.nanos() >= keepAt) {
      keepAt = context.nanos() + KEEP_NANOS;
      housekeeper.tick(mayHaveAnOldCatalog.getAsBoolean());
      repeats.tick();
    }
    long dueAt = began + Ticks.untilNext(context.node().loop(), context.replica().isIdle());
    context.node().loop().execute(() -> scheduleTick(began, dueAt)); // The clock stands in a task.
  }

  /**
   * With thousands of lanes a tick may last until the next is due. Clients then get as long again,
   * or their statuses would be too old for a lease by the time that they were read.
   */
  private void scheduleTick(long lastBegan, long dueAt) {
    long now = context.nanos();
    context.schedule(
        Math.max(dueAt - now, Math.min(now - lastBegan, LONGEST_REST_NANOS)), this::tick);
  }

  /** See {@link Intake#onAppends}. */
  boolean onAppends(ArrivingFrame frame) {
    boolean more = intake.onAppends(frame);
    onOffered();
    return more;
  }

  private void onOffered() {
    offered = true;
    if (!watching) {
      watch();
    }
  }

  /**
   * Looks for heat just after each step of the meters. It stops when traffic does, so that an idle
   * node sleeps.
   */
  private void watch() {
    watching = offered || intake.isHolding();
    offered = false;
    if (watching) {
      planner.watch();
      intake.release();
      context.schedule(context.node().loop().untilNext(Meter.STEP_NANOS), this::watch);
    }
  }

  DeliveryManager deliveries() {
    return deliveries;
  }

  void onPeerMessage(int from, PeerMessage.ToLeader message) {
    switch (message) {
      case PeerMessage.Reserve reserve -> planner.onReserve(reserve);
      case PeerMessage.Reserved reserved -> planner.sealer().onReserved(reserved);
      case PeerMessage.Declined declined -> planner.sealer().onDeclined(declined);
      case PeerMessage.Mergeable mergeable -> planner.onMergeable(mergeable);
      case PeerMessage.Open open -> planner.reservations().onOpen(from, open);
      case PeerMessage.Opened opened -> planner.sealer().onOpened(opened);
      case PeerMessage.FetchWatermarks fetch -> exports.onFetch(from, fetch);
      case PeerMessage.WatermarkPage page -> imports.onPage(page);
      case PeerMessage.Rehome rehome -> planner.rehome(rehome);
      case PeerMessage.Await await -> deliveries.onAwait(from, await);
      case PeerMessage.Finished finished -> deliveries.onFinished(finished);
      case PeerMessage.Expire expire -> housekeeper.expiry().onExpire(from, expire);
      case PeerMessage.Expired expired -> housekeeper.expiry().onExpired(expired);
      case PeerMessage.ReadToCompare _, PeerMessage.CopyIn _ ->
          onCopierQuestion(message, answer -> context.node().peers().send(from, answer));
      case PeerMessage.Unlisted it -> housekeeper.onUnlisted(it.child());
      case PeerMessage.AskTimes question -> housekeeper.onAskTimes(from, question);
      case PeerMessage.AskUnread question -> onAskUnread(from, question);
      case PeerMessage.WasRead read -> deliveries.onWasRead(read);
      case PeerMessage.OfOutputs it -> forwarding.onMessage(from, it.message(), this::append);
      case PeerMessage.OfDeadLetters it ->
          deliveries.onDeadLetters(from, it, this::append, reads::perform);
    }
  }

  /** What another log sends: dead letters, or outputs. */
  private void append(Client client, AppendsReader in) {
    onAppends(new ArrivingFrame(client, in));
  }

  /** The commit follows whatever was admitted before the log adopted the topic as closing. */
  private void onAskUnread(int from, PeerMessage.AskUnread question) {
    UnreadCheck check = new UnreadCheck(context, deliveries, question);
    if (check.isAdopted()) {
      proofs.await(() -> check.answer(from), _ -> {});
    }
  }

  /** Does nothing if the term ends first. */
  void afterACommit(Runnable task) {
    proofs.await(task, _ -> {});
  }

  void onCopierQuestion(PeerMessage.ToLeader question, Consumer<PeerMessage> reply) {
    if (question instanceof PeerMessage.ReadToCompare it) {
      reads.perform(it.read(), got -> reply.accept(new PeerMessage.CopierAnswer(it.call(), got)));
    } else if (question instanceof PeerMessage.CopyIn it) {
      housekeeper.copyIn(
          it.command(), got -> reply.accept(new PeerMessage.CopierAnswer(it.call(), got)));
    }
  }

  void perform(Operation.OnLane operation, Tenant tenant, Consumer<Result> done) {
    calls.admit(
        tenant.principal(),
        operation,
        context.nanos(),
        done,
        answer -> dispatch(operation, tenant, answer));
  }

  private void dispatch(Operation.OnLane operation, Tenant tenant, Consumer<Result> done) {
    if (operation instanceof Operation.Reading read && asksOnlyForWhatIsHere(read)) {
      reads.perform(read, done);
    } else if (operation instanceof Operation.Reading read) {
      proofs.await(() -> reads.perform(read, done), done);
    } else if (operation instanceof Operation.OnPartitions onPartitions) {
      partitions.perform(onPartitions, done);
    } else if (operation instanceof Operation.ImportRecords records) {
      restores.perform(records, done);
    } else if (operation instanceof Operation.ImportNumbers numbers) {
      restores.perform(numbers, done);
    } else if (operation instanceof Operation.WriteStandby writes) {
      standbys.write(writes, done);
    } else if (operation instanceof Operation.OnLog question) {
      proofs.await(() -> done.accept(standbys.answerTo(question, deliveries::startOf)), done);
    } else if (operation instanceof Operation.OnCursor onCursor) {
      deliveries.perform(onCursor, done);
    } else {
      planner.manualSeals().perform(operation, tenant, done);
    }
  }

  /** Saved messages never change, so a page of them is right even from a deposed leader. */
  private boolean asksOnlyForWhatIsHere(Operation.Reading read) {
    Lane lane = context.lanes().get(read.lane());
    return lane != null
        && switch (read) {
          case Operation.ReadLane it -> Math.max(it.offset(), lane.index().start()) < lane.end();
          case Operation.SearchLane it -> it.to() <= lane.end();
          case Operation.LocateTimes _, Operation.DateCopies _ -> false;
        };
  }

  int term() {
    return context.number();
  }

  /** 0 if the lane is not here. */
  int topicOf(long lane) {
    return context.lanes().find(lane).map(it -> it.info().topic()).orElse(0);
  }

  Stream<Change> news() {
    return Stream.concat(housekeeper.news(), repeats.news());
  }

  PeerMessage.Load load() {
    return planner.load();
  }

  Adopted adopted(Optional<History.Point> unusedSince) {
    return new Adopted(
        context.log(),
        context.lanes().catalog().version(),
        housekeeper.areSealsKnown(),
        housekeeper.strays(),
        unusedSince,
        deliveries.recalled());
  }

  Stream<NodeReport.OfQuota> quotas() {
    return intake.report();
  }

  Stream<NodeReport.Notice> notices() {
    return Stream.of(
            housekeeper.notices(), repeats.notices(), intake.notices(), forwarding.notices())
        .flatMap(it -> it);
  }

  Stream<NodeReport.OfLane> report() {
    return context.lanes().all().stream().map(planner::report);
  }
}
