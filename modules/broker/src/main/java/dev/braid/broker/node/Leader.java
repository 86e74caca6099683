package dev.braid.broker.node;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.group.DeliveryManager;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.broker.intake.Intake;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.PageReader;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.LaneMeter;
import dev.braid.broker.load.LaneMeters;
import dev.braid.broker.scaling.SealPlanner;
import dev.braid.log.LeaderFitness;
import dev.braid.log.Ticks;
import dev.braid.log.store.Entry;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The components of a log's leader, wired together for one term. */
final class Leader {
  private static final long MAINTENANCE_NANOS = Clock.SECOND;

  private final LeaderContext context;
  private final DeliveryManager delivery;
  private final SealPlanner planner;
  private final Intake intake;
  private final LeaderMaintenance maintenance;
  private long layoutVersion;
  private long maintainAt;
  private boolean offered;
  private boolean watching;

  Leader(
      LeaderContext context,
      WorkerRegistry workers,
      MetadataCache metadataCache,
      Supplier<Routes> leaderHint) {
    LaneMeters meters =
        new LaneMeters(context.node().loop(), context.tuning().laneMessagesPerSecond());
    this.context = context;
    this.delivery = new DeliveryManager(context, workers, meters);
    this.planner =
        new SealPlanner(
            context, meters, delivery, metadataCache::quietestLogs, metadataCache::heartbeatSoon);
    this.intake = new Intake(context, meters, planner, leaderHint);
    this.maintenance = new LeaderMaintenance(context, metadataCache::heartbeatSoon);
  }

  void start() {
    delivery.start();
    tick();
  }

  void stop() {
    context.proposals().close();
    intake.close();
  }

  void apply(Entry entry, byte[] frame) {
    context.proposals().onCommitted();
    delivery.onCommitted();
    context.lanes().apply(entry, frame, context.proposals());
    delivery.onApplied();
    if (layoutVersion != context.lanes().layoutVersion()) {
      layoutVersion = context.lanes().layoutVersion();
      intake.release();
    }
  }

  void setFitness(LeaderFitness fitness) {
    planner.setStanding(fitness);
  }

  void onRest() {
    context.proposals().flush();
  }

  void onMetadataChanged() {
    maintenance.adopt();
  }

  private void tick() {
    maintenance.adopt();
    delivery.tick();
    planner.tick();
    intake.tick();
    if (context.nanos() >= maintainAt) {
      maintainAt = context.nanos() + MAINTENANCE_NANOS;
      maintenance.tick();
    }
    context.schedule(
        Ticks.untilNext(context.node().loop(), context.replica().isIdle()), this::tick);
  }

  void onAppend(ReplyTarget client, Request.Append append) {
    intake.onAppend(client, append);
    offered = true;
    if (!watching) {
      watch();
    }
  }

  /**
   * Checks for hot lanes just after each step of the meters. The timer stops when traffic does, so
   * that an idle node sleeps.
   */
  private void watch() {
    watching = offered || intake.isHolding();
    offered = false;
    if (watching) {
      planner.watch();
      intake.release();
      context.schedule(context.node().loop().untilNext(LaneMeter.STEP_NANOS), this::watch);
    }
  }

  DeliveryManager delivery() {
    return delivery;
  }

  void onPeerMessage(int from, PeerMessage.ToLeader message) {
    switch (message) {
      case PeerMessage.Reserve reserve -> planner.reservations().onReserve(reserve);
      case PeerMessage.Reserved reserved -> planner.sealer().onReserved(reserved);
      case PeerMessage.Declined declined -> planner.sealer().onDeclined(declined);
      case PeerMessage.Mergeable mergeable -> planner.onMergeable(mergeable);
      case PeerMessage.Open open -> planner.reservations().onOpen(from, open);
      case PeerMessage.Opened opened -> planner.sealer().onOpened(opened);
      case PeerMessage.Rehome rehome -> planner.rehome(rehome.lane(), rehome.toLog());
      case PeerMessage.Await await -> delivery.onAwait(from, await);
      case PeerMessage.Finished finished -> delivery.onFinished(finished);
      case PeerMessage.Expire expire -> maintenance.expiry().onExpire(from, expire);
      case PeerMessage.Expired expired -> maintenance.expiry().onExpired(expired);
      case PeerMessage.WasRead read -> delivery.onWasRead(read);
      case PeerMessage.OfDeadLetters it ->
          delivery.onDeadLetters(from, it, this::onAppend, this::read);
    }
  }

  void perform(Operation.OnLane operation, Consumer<Result> done) {
    if (operation instanceof Operation.ReadLane read) {
      read(read, done);
    } else if (operation instanceof Operation.OnCursor onCursor) {
      delivery.perform(onCursor, done);
    } else {
      planner.manualSeals().perform(operation, done);
    }
  }

  private void read(Operation.ReadLane read, Consumer<Result> done) {
    Lane lane = context.lanes().get(read.lane());
    if (lane == null) {
      boolean soon =
          !context.lanes().isGone(read.lane()) && context.metadata().lineage().hasLane(read.lane());
      done.accept(
          Result.Failed.of(
              soon ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID, "there is no lane " + read.lane()));
      return;
    }
    long from = Math.max(read.offset(), lane.index().start());
    if (from >= lane.end()) {
      done.accept(new Result.Messages(Page.empty(lane.id(), lane.end(), lane.end())));
    } else {
      new PageReader(context.replica())
          .read(
              lane,
              PageRequest.onePage(lane.id(), read.range(), from, lane.end(), 0),
              pages ->
                  done.accept(
                      pages
                          .<Result>map(it -> new Result.Messages(it.first()))
                          .orElseGet(
                              () ->
                                  Result.Failed.of(
                                      ErrorCode.UNAVAILABLE, "a damaged file is being repaired"))));
    }
  }

  Stream<MetadataChange> news() {
    return maintenance.news();
  }

  PeerMessage.Load load() {
    return planner.load();
  }

  PeerMessage.Adopted adopted() {
    return new PeerMessage.Adopted(
        context.log(),
        context.lanes().catalog().version(),
        maintenance.areSealsKnown(),
        delivery.drainingTopics());
  }

  List<NodeReport.OfUsage> storage() {
    return intake.storage();
  }

  Stream<NodeReport.OfQuota> quotas() {
    return intake.report();
  }

  Stream<NodeReport.OfLane> report() {
    return context.lanes().all().stream().map(planner::report);
  }
}
