package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The delivery of one lane to one group. It joins the {@link Slices} of a {@link Subscription} to
 * what serves them: reads from disk, the handling of failures, and dead letters.
 */
final class LaneDelivery {
  /** How long the quicker slices may wait for the slower, in order to be joined. */
  private static final long JOIN_NANOS = 20 * Clock.MILLISECOND;

  private final LeaderContext leader;
  private final Subscription subscription;
  private final Slices slices;
  private final BacklogReader backlog;
  private final DeadLetters deadLetters;
  private final FailurePolicy failures;
  private long askParentsAt;

  /** The cursor, and whether the lane was sealed, as of the last {@link #sync}. */
  private Cursor synced;

  private boolean syncedSealed;

  LaneDelivery(
      LeaderContext leader,
      WorkerRegistry registry,
      BacklogThrottle throttle,
      DeadLetterTopics topics,
      Lane lane,
      GroupInfo group) {
    this.leader = leader;
    this.subscription = new Subscription(leader, registry, lane, group);
    this.slices = new Slices(leader, subscription, topics);
    var chunks = new ChunkReader(leader.replica(), registry);
    this.backlog = new BacklogReader(leader, subscription, slices, chunks, throttle, this::pump);
    this.deadLetters = new DeadLetters(leader, subscription, slices, topics);
    this.failures = new FailurePolicy(leader, subscription, slices, deadLetters);
  }

  Subscription subscription() {
    return subscription;
  }

  Lane lane() {
    return subscription.lane();
  }

  int group() {
    return subscription.group().id();
  }

  GroupMembers members() {
    return subscription.members();
  }

  Slices slices() {
    return slices;
  }

  List<SliceSender> senders() {
    return slices.all();
  }

  DeadLetters deadLetters() {
    return deadLetters;
  }

  /** Follows the committed cursor and lane, and returns whether either has changed. */
  boolean sync(boolean inherited, Consumer<SliceSender> onGranted, Consumer<SliceSender> onEnded) {
    if (subscription.cursor().equals(synced) && lane().isSealed() == syncedSealed) {
      return false;
    }
    synced = subscription.cursor();
    syncedSealed = lane().isSealed();
    slices.sync(inherited, onGranted, onEnded);
    return true;
  }

  /**
   * Whether a slice cannot go on with the lane's messages. A seal would make children wait for it.
   */
  boolean isStuck() {
    return failures.isAnyStuck() || senders().stream().anyMatch(SliceSender::isReplay);
  }

  /** Whether the lane is one slice, whose worker has a lease and has handled all of it. */
  boolean isIdle() {
    SliceSender only = senders().getFirst();
    return senders().size() == 1
        && isSettled(only)
        && only.worker() != 0
        && only.window().handled() == lane().end()
        && !subscription.isLimitAwaited()
        && !only.isAbandoned()
        && !only.awaitsFirstLease();
  }

  /** Whether no slice has a worker, and the group has none to give it. */
  boolean isUnattended() {
    return !members().isLive()
        && !subscription.hasBarrier()
        && senders().stream().allMatch(sender -> sender.worker() == 0 && isSettled(sender));
  }

  private static boolean isSettled(SliceSender sender) {
    return sender.isActive()
        && !sender.isReplay()
        && !sender.backlog().isBeingRead()
        && !sender.window().hasProgressToPropose();
  }

  /** Whether nothing is left to send, and no slice has a worker. */
  boolean isFinished() {
    return subscription.hasFinished(Range.ALL)
        && senders().stream().allMatch(sender -> sender.worker() == 0);
  }

  /** Returns true, once in each period, while the group has parents to finish. */
  boolean isDueToAskParents(long periodNanos) {
    if (subscription.isReleased() || leader.nanos() < askParentsAt) {
      return false;
    }
    askParentsAt = leader.nanos() + periodNanos;
    return true;
  }

  /** Sends what credit allows. */
  void pump() {
    List<SliceSender> senders = senders();
    for (int i = 0; i < senders.size(); i++) {
      pump(senders.get(i));
    }
  }

  private void pump(SliceSender sender) {
    sender.pump();
    if (sender.needsDisk()) {
      backlog.askForTurn();
    } else if (sender instanceof ReplaySender replay) {
      deadLetters.endReplayIfOver(replay);
    }
  }

  /** Sends again what was lost on its way. */
  void retryStalled() {
    backlog.retryStalled();
    for (SliceSender sender : senders()) {
      if (sender.rewindIfOverdue()) {
        leader.mark("group.resent");
        backlog.onPagesLost();
      }
    }
  }

  /** Makes these adjacent slices one, if they all reach the lane's present end soon. */
  void join(List<SliceSender> adjacent) {
    long barrier = slices.join(adjacent);
    leader.schedule(
        JOIN_NANOS,
        () -> {
          if (slices.abandonJoin(barrier)) {
            pump();
          }
        });
    pump();
    slices.proceed(adjacent.getFirst());
  }

  void onProgress(SliceSender sender, Request.Progress progress) {
    sender.onProgress(progress.handled(), progress.consumed(), progress.received());
    proceed(sender);
  }

  void onReturn(SliceSender sender, Request.Return returned) {
    sender.onReturn(returned);
    failures.onReturn(sender, returned.timedOutBelow());
    slices.move(sender, 0);
    proceed(sender);
  }

  private void proceed(SliceSender sender) {
    if (sender.isDone()) {
      slices.commit(sender);
    }
    slices.proceed(sender);
    pump(sender);
  }

  void onFailure(SliceSender sender, Failure failure) {
    failures.onFailure(sender, failure);
  }

  void onWasRead(PeerMessage.WasRead read) {
    backlog.onWasRead(read);
  }

  void perform(Operation.OnCursor operation, Consumer<Result> done) {
    switch (operation) {
      case Operation.SkipMessage skip -> failures.skip(skip.id(), done);
      case Operation.DeadLetterMessage it -> failures.deadLetter(it.id(), done);
      case Operation.ReleaseSubKey release -> deadLetters.release(release, done);
    }
  }

  NodeReport.OfCursor report() {
    long end = lane().end();
    long start = subscription.startOffset(); // What lies before it is skipped, and is not lag.
    double total = senders().stream().mapToDouble(sender -> sender.share().value()).sum();
    long offset = end;
    double lag = 0;
    List<NodeReport.OfSlice> ofSlices = new ArrayList<>();
    for (SliceSender sender : senders()) {
      long handled = sender.window().handled();
      long next = Math.max(handled, start);
      offset = Math.min(offset, next);
      lag += (end - next) * (total == 0 ? 1 : sender.share().value() / total);
      ofSlices.add(new NodeReport.OfSlice(sender.range(), handled, sender.worker()));
    }
    List<NodeReport.OfStuck> stuck = failures.report();
    return new NodeReport.OfCursor(
        group(),
        Math.max(Math.round(lag), stuck.size()),
        offset < end ? Math.max(0, leader.logMillis() - backlog.millisAt(offset)) : 0,
        List.copyOf(subscription.unfinishedParents()),
        ofSlices,
        stuck,
        deadLetters.report());
  }
}
