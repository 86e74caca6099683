package dev.braid.broker.intake;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Verdict;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.Trace;
import dev.braid.broker.load.Meters;
import dev.braid.log.Marks;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.Stage;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Rounds;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells producers what became of their appends, and counts those that are saved. */
final class Answers {
  private final LeaderContext context;
  private final Meters meters;
  private final TopicQuotas quotas;
  private final NumberedAppends numbered;
  private final Acknowledgements acks;
  private final Supplier<Routes> leaderHint;
  private final BiConsumer<Lane, Trace> onTraced;
  private final Consumer<Arrival> onEnded;
  private final Marks.Durations saves;
  private final Marks.Tally savedBytes;

  Answers(
      LeaderContext context,
      Meters meters,
      TopicQuotas quotas,
      NumberedAppends numbered,
      Acknowledgements acks,
      Supplier<Routes> leaderHint,
      BiConsumer<Lane, Trace> onTraced,
      Consumer<Arrival> onEnded) {
    this.context = context;
    this.meters = meters;
    this.quotas = quotas;
    this.numbered = numbered;
    this.acks = acks;
    this.leaderHint = leaderHint;
    this.onTraced = onTraced;
    this.onEnded = onEnded;
    this.saves = context.node().marks().durations("intake.save");
    this.savedBytes = context.node().marks().tally("intake.saved_bytes");
  }

  /** A mirror's or a restore's message is timed from when its entry was made. */
  void onCopied(int bytes) {
    saves.add(context.nanos() - context.proposals().confirmedAt());
    savedBytes.add(bytes);
  }

  void onVerdict(Arrival arrival, Verdict verdict) {
    LaneQueue<Arrival> queue = arrival.queue;
    if (queue != null) {
      queue.count(-arrival.count(), -arrival.recordBytes(), arrival.deferred);
      quotas.rowRoom.release(arrival);
      if (arrival.isNumbered()) {
        numbered.queued.remove(arrival);
      }
      if (verdict != Verdict.SAVED) {
        quotas.onRefused(arrival.topic, arrival.length);
      }
    }
    switch (verdict) {
      case SAVED -> onSaved(arrival, queue.lane);
      case ALREADY_SAVED -> acknowledgeDuplicate(arrival);
      case ENDED -> onEnded.accept(arrival);
      case FROZEN -> arrival.refuseUnopened();
      case OUT_OF_ORDER -> {
        context.mark("intake.out_of_order");
        refuse(arrival, new Refusal.OutOfOrder());
      }
      case TOO_OLD -> refuseStamp(arrival);
    }
  }

  private void onSaved(Arrival saved, Lane lane) {
    long now = context.nanos();
    long commitNanos = now - saved.queuedAt;
    int count = saved.count();
    boolean retriedTwice = Rounds.troubles(saved.round) > 1;
    saved.queue.meter.onSaved(count);
    meters.delay().onSaved(saved.topic, commitNanos, saved.delayMillis, retriedTwice, count);
    meters.throttleOf(saved.topic).onSaved(saved, lane, commitNanos, now);
    saves.add(now - saved.arrivedAt, count);
    savedBytes.add(saved.recordBytes());
    if (saved.trace != null) {
      saved.trace.end(Stage.QUEUE, context.proposals().confirmedAt());
      saved.trace.end(Stage.COMMIT, now);
      onTraced.accept(lane, saved.trace);
    }
    acks.addSaved(saved.client, saved, now - saved.arrivedAt, lane);
  }

  /** Only the producer can tell whether the appends saved under its numbers are its own. */
  private void acknowledgeDuplicate(Arrival copy) {
    context.mark("intake.duplicate");
    Lane lane = context.lanes().get(copy.lane);
    long next = lane == null ? 0 : lane.nextSequence(lane.rowOf(copy));
    long took = context.nanos() - copy.arrivedAt;
    if (copy.isNumbered()) {
      numbered.answerDuplicate(copy, it -> acks.add(copy.client, copy, took, it), copy::refuse);
    } else if (copy.sequence < next) {
      acks.add(copy.client, copy, next - 1, lane.lastDigest(lane.rowOf(copy)), took, null);
    } else {
      onLost(copy, true); // The same entry has since forgotten the producer, or removed the lane.
    }
  }

  void onLost(Arrival arrival, boolean mayBeWritten) {
    refuse(
        arrival,
        mayBeWritten
            ? new Refusal.InDoubt(leaderHint.get())
            : new Refusal.NotLeader(leaderHint.get()));
  }

  void refuseStamp(Arrival arrival) {
    context.mark("intake.bad_stamp");
    refuse(arrival, new Refusal.BadStamp(context.logMillis()));
  }

  void pushBack(Arrival arrival, String reason) {
    context.mark("intake.pushed_back");
    refuse(arrival, new Refusal.Busy(reason));
  }

  void refuse(Arrival arrival, Refusal refusal) {
    acks.flush();
    arrival.client.send(arrival.refused(refusal));
  }
}
