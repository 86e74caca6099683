package dev.braid.broker.intake;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.load.Throttle;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.AcksWriter;
import dev.braid.protocol.wire.NumberOutcome;
import java.util.function.IntFunction;

/**
 * Gathers a client's consecutive acknowledgements into one frame, with one row for each run of a
 * lane's appends. It must be flushed before any other answer, so that answers keep their order.
 */
final class Acknowledgements {
  /** A producer is told of a save slower than this, or it would take the way here for crowded. */
  private static final long SLOW_NANOS = 50 * Clock.MILLISECOND;

  private final Clock clock;
  private final AppendRate rate;
  private final IntFunction<Throttle> throttleOfTopic;

  /** Null if nothing is waiting to be sent. */
  private Client client;

  private AcksWriter rows;
  private boolean busy;

  /** Whether every row is of a split key, whose answers yield to pages and to other keys'. */
  private boolean yields;

  // The last row, which is not yet written because the next may cover it.
  private long producer;
  private long lane;
  private long sequence;
  private int digest;
  private long tookMillis;
  private NumberOutcome outcome;

  Acknowledgements(Clock clock, AppendRate rate, IntFunction<Throttle> throttleOfTopic) {
    this.clock = clock;
    this.rate = rate;
    this.throttleOfTopic = throttleOfTopic;
  }

  /** The outcome is null unless the append is a named producer's. */
  void add(Client to, Append append, long tookNanos, NumberOutcome itsOutcome) {
    add(
        to,
        append,
        append.sequence + append.count() - 1,
        append.lastDigest(),
        tookNanos,
        itsOutcome);
  }

  /** For an append that has just been stored in that lane. */
  void addSaved(Client to, Append append, long tookNanos, Lane in) {
    boolean othersYield = to != client || yields;
    add(to, append, tookNanos, append.isNumbered() ? NumberOutcome.STORED : null);
    yields = othersYield && in.info().range().isWithinOneKey();
  }

  /** For an append that is answered with the number and the digest of a later one. */
  void add(
      Client to,
      Append append,
      long upTo,
      int itsDigest,
      long tookNanos,
      NumberOutcome itsOutcome) {
    boolean covers =
        to == client
            && append.lane == lane
            && append.producer == producer
            && upTo >= sequence
            && outcome == null
            && itsOutcome == null;
    if (!covers) {
      beginRow(to);
      rows.pace(throttleOfTopic.apply(append.topic).gapMicros(append.position));
      producer = append.producer;
      lane = append.lane;
      outcome = itsOutcome;
      // That of the first, which is the one that the producer times.
      tookMillis = tookNanos > SLOW_NANOS ? tookNanos / Clock.MILLISECOND : 0;
    }
    sequence = upTo;
    yields = false;
    digest = itsDigest;
  }

  private void beginRow(Client to) {
    if (to == client) {
      writeRow();
    } else {
      flush();
      client = to;
      rows = new AcksWriter();
      busy = rate.isBusy(clock.nanos());
    }
  }

  private void writeRow() {
    rows.add(lane, sequence, digest, busy, tookMillis, outcome);
  }

  void flush() {
    if (client != null) {
      Client to = client;
      client = null;
      writeRow();
      if (yields) {
        to.sendLast(rows.finish());
      } else {
        to.send(rows.finish());
      }
    }
  }
}
