package dev.braid.broker.lane;

import dev.braid.log.store.Entry;
import dev.braid.protocol.model.Records;

/** Applies one entry to its log's lanes: it judges each append, and passes each command on. */
final class EntryVisitor implements Batch.Visitor {
  private final Lanes lanes;
  private final Entry entry;
  private final byte[] frame;
  private final Lanes.Outcomes outcomes;

  EntryVisitor(Lanes lanes, Entry entry, byte[] frame, Lanes.Outcomes outcomes) {
    this.lanes = lanes;
    this.entry = entry;
    this.frame = frame;
    this.outcomes = outcomes;
  }

  @Override
  public void onClock(LogClock stamped) {
    lanes.onClock(stamped);
  }

  @Override
  public void onAppend(Batch.Sequenced append, int at, int length) {
    Lane lane = lanes.get(append.lane);
    long producer = Records.producer(frame, at);
    long row = lane == null ? producer : lane.rowOf(producer, append.rowKey);
    Verdict verdict;
    if (lane == null || !lane.takesAppends()) {
      verdict = whyNot(lane);
    } else if (lane.isFork(row, append)) {
      verdict = Verdict.OUT_OF_ORDER;
    } else {
      verdict = lane.admit(row, append, lanes.clock().timeMillis(), lanes.window().startMillis());
    }
    conclude(append.lane, lane, verdict, at, length, append.position());
    if (verdict == Verdict.SAVED && append.readNextOf(producer)) {
      do { // Each has the next number and digest, and the same stamp.
        conclude(append.lane, lane, verdict, append.at, append.length, append.position());
      } while (append.readNextOf(producer));
      lane.sequences().onSaved(row, append, lanes.clock().timeMillis());
    }
  }

  @Override
  public void onNumbered(Batch.Numbered append, int at, int length) {
    Lane lane = lanes.get(append.lane());
    long now = lanes.clock().uptimeMillis();
    Verdict verdict =
        lane != null && lane.takesAppends()
            ? lanes
                .namedProducers()
                .admit(lane.info(), append, frame, at, length, now, entry.format())
            : whyNot(lane);
    conclude(append.lane(), lane, verdict, at, length, Records.position(frame, at, length));
  }

  private static Verdict whyNot(Lane lane) {
    return lane != null && !lane.isSealed() ? Verdict.FROZEN : Verdict.ENDED;
  }

  private void conclude(long id, Lane lane, Verdict verdict, int at, int length, long position) {
    if (verdict == Verdict.SAVED) {
      lane.add(entry, frame, at, length, position, lanes.clock(), lanes.historyStamp);
      lanes.openSegment().onSaved(lanes.clock());
    } else {
      lanes.openSegment().onRefused(id, length);
    }
    outcomes.onAppend(verdict);
  }

  @Override
  public void onCommand(Command command) {
    outcomes.onCommand(lanes.apply(command, entry, frame));
  }
}
