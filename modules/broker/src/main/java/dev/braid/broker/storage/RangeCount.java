package dev.braid.broker.storage;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.Range;

/**
 * Counts a lane's messages in a range, between two offsets, from its index and off the loop. It
 * goes in passes of many reads. While the first offset stands still, a pass begins where the last
 * one ended.
 */
public final class RangeCount {
  /** So many messages are between two offsets. */
  record Tally(long from, long to, long messages) {}

  private final PageReader reader;
  private final Lane lane;
  private final Range range;
  private Tally last = new Tally(0, 0, 0);
  private Tally pass = last;

  public RangeCount(PageReader reader, Lane lane, Range range) {
    this.reader = reader;
    this.lane = lane;
    this.range = range;
  }

  /** As far as it has counted. */
  public long messagesFrom(long from) {
    return Math.max(
        hasEndedAPassOver(from) ? last.messages : 0, from < pass.to ? pass.messages : 0);
  }

  public boolean hasEndedAPassOver(long offset) {
    return offset < last.to;
  }

  /** Makes one read, unless all is counted, and then calls back. One read at a time. */
  public void step(long from, long limit, Runnable done) {
    if (pass.from != from && (pass.equals(last) || pass.to <= from)) {
      pass = new Tally(from, from, 0);
    }
    if (pass.to >= limit) {
      last = pass;
      done.run();
      return;
    }
    reader.count(
        lane,
        range,
        pass.to,
        limit,
        read -> {
          read.found()
              .ifPresent(it -> pass = new Tally(pass.from, it.to, pass.messages + it.messages));
          last = pass.to >= limit ? pass : last;
          done.run();
        });
  }
}
