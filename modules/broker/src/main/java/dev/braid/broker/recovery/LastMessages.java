package dev.braid.broker.recovery;

import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.storage.PageReader;
import dev.braid.broker.storage.PageRequest;
import dev.braid.broker.storage.Pages;
import dev.braid.broker.storage.ReadResult;
import dev.braid.log.LogMessage;
import dev.braid.log.LogMessage.OfHistory.Verdict;
import dev.braid.log.Point;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Stands in for {@link LogMessage.AskHistory} in format 4, which has no stamps. It reads the last
 * message of each of a replica's lanes from a leader, which must have committed all that the
 * replica has applied.
 *
 * <p>A negative call says that the leader has applied that much, so it need not serve to answer.
 */
final class LastMessages {
  private static final long PATIENCE_NANOS = Clock.SECOND;

  private final LogContext node;
  private final CheckedLog log;
  private final int leader;
  private final boolean isAhead;
  private final Optional<Point> applied;
  private final Consumer<Verdict> done;
  private final ArrayDeque<Long> lanes;
  private long call;

  LastMessages(
      LogContext node,
      CheckedLog log,
      int leader,
      boolean isAhead,
      List<Long> lanes,
      Consumer<Verdict> done) {
    this.node = node;
    this.log = log;
    this.leader = leader;
    this.isAhead = isAhead;
    this.applied = log.replica().settledAt();
    this.lanes = new ArrayDeque<>(lanes);
    this.done = done;
  }

  void askNext() {
    if (lanes.isEmpty()) {
      done.accept(Verdict.KEPT);
      return;
    }
    Lane lane = log.lanes().get(lanes.element());
    long id = (isAhead ? -1 : 1) * node.host().random().nextLong(1, Long.MAX_VALUE);
    call = id;
    var read = new Operation.ReadLane(lane.id(), Range.ALL, lane.end() - 1);
    node.peers().send(leader, new PeerMessage.ReadToCompare(lane.info().log(), id, read));
    Result silence = Result.Failed.of(Problem.Code.UNAVAILABLE, "no answer");
    node.loop().schedule(PATIENCE_NANOS, () -> onAnswer(new PeerMessage.CopierAnswer(id, silence)));
  }

  /** From what a leader that does not serve yet has applied. */
  static void answer(
      LogContext node, CheckedLog own, int asker, PeerMessage.ReadToCompare question) {
    if (question.call() >= 0) {
      return;
    }
    Consumer<Result> reply =
        it -> node.peers().send(asker, new PeerMessage.CopierAnswer(question.call(), it));
    long id = question.read().lane();
    Lane lane = own.lanes().get(id);
    long from = Math.max(question.read().offset(), lane == null ? 0 : lane.index().start());
    if (lane == null && own.lanes().isGone(id)) {
      reply.accept(Result.Failed.of(Problem.Code.INVALID, "there is no lane " + id));
    } else if (lane == null || from >= lane.end()) {
      reply.accept(new Result.Messages(new Page(id, from, from, new byte[0])));
    } else {
      new PageReader(own.replica())
          .read(
              lane,
              PageRequest.onePage(id, Range.ALL, from, lane.end(), 0),
              read -> read.found().ifPresent(it -> reply.accept(new Result.Messages(it.first()))));
    }
  }

  void onAnswer(PeerMessage.CopierAnswer answer) {
    if (answer.call() != call) {
      return;
    }
    call = 0;
    Lane lane = log.lanes().get(lanes.remove());
    if (hasMovedOn()
        || (answer.result() instanceof Result.Failed it
            && it.problem().code() != Problem.Code.INVALID)) {
      done.accept(Verdict.UNKNOWN);
    } else if (answer.result() instanceof Result.Messages(Page live) && live.from() < lane.end()) {
      new PageReader(log.replica())
          .read(
              lane,
              PageRequest.onePage(lane.id(), Range.ALL, live.from(), lane.end(), 0),
              own -> compare(lane, own, live));
    } else {
      askNext(); // The leader has dropped it.
    }
  }

  private void compare(Lane lane, ReadResult<Pages> own, Page live) {
    if (hasMovedOn() || own instanceof ReadResult.Retry) {
      done.accept(Verdict.UNKNOWN);
    } else if (own.found()
        .filter(it -> !HistoryCopier.beginAlike(lane, it.first(), live))
        .isPresent()) {
      done.accept(Verdict.LOST);
    } else {
      askNext();
    }
  }

  private boolean hasMovedOn() {
    return !applied.equals(log.replica().settledAt());
  }
}
