package dev.braid.broker.lead;

import static dev.braid.protocol.model.NodeReport.Count.TRACES;
import static dev.braid.protocol.model.NodeReport.Count.TRACE_MILLIS;
import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.broker.lane.Lane;
import dev.braid.log.Marks;
import dev.braid.protocol.TokenBucket;
import dev.braid.protocol.model.Stage;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.AppendsReader;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins a log's traces, and adds up the finished ones by how long they took in all. So the counts
 * say where the slow messages spent their time. See journal/traces.md.
 */
public final class Traces {
  private static final Logger LOG = LoggerFactory.getLogger(Traces.class);

  private record Bucket(Marks.Tally count, Map<Stage, Marks.Tally> micros) {}

  private final Clock clock;
  private final NavigableMap<Long, Bucket> ofSplitKeys;
  private final NavigableMap<Long, Bucket> ofOtherKeys;

  /** A thousand a second, however many lanes the log has. */
  private final TokenBucket budget = new TokenBucket(MILLISECOND, 100);

  public Traces(Clock clock, Marks marks) {
    this.clock = clock;
    this.ofSplitKeys = buckets(marks, "split");
    this.ofOtherKeys = buckets(marks, "other");
  }

  private static NavigableMap<Long, Bucket> buckets(Marks marks, String keys) {
    NavigableMap<Long, Bucket> buckets = new TreeMap<>();
    for (int millis : TRACE_MILLIS) {
      String prefix = TRACES + keys + "." + millis + ".";
      Bucket bucket = new Bucket(marks.tally(prefix + "count"), new EnumMap<>(Stage.class));
      for (Stage stage : Stage.values()) {
        bucket.micros.put(stage, marks.tally(prefix + stage.label()));
      }
      buckets.put(millis * MILLISECOND, bucket);
    }
    return buckets;
  }

  /** For an append that has just been read. Null if the budget is spent. */
  public Trace begin(Lane lane, long position, AppendsReader append, int relayMillis) {
    long now = clock.nanos();
    if (!budget.take(now)) {
      return null;
    }
    Trace trace = new Trace(lane.id(), position, lane.info().range().isWithinOneKey(), now);
    long wayMillis = append.leftMillis() == 0 ? 0 : clock.wallMillis() - append.leftMillis();
    trace.add(Stage.PRODUCER, append.waitedMillis() * MILLISECOND);
    trace.add(Stage.NETWORK, (wayMillis - relayMillis) * MILLISECOND);
    trace.add(Stage.RELAY, relayMillis * MILLISECOND);
    return trace;
  }

  public void finish(Trace trace) {
    long total = 0;
    for (long nanos : trace.nanos.values()) {
      total += nanos;
    }
    var found = (trace.isSplit ? ofSplitKeys : ofOtherKeys).floorEntry(total);
    Bucket bucket = found.getValue();
    bucket.count.add(1);
    for (Stage stage : trace.nanos.keySet()) {
      bucket.micros.get(stage).add(trace.nanos.get(stage) / 1_000);
    }
    if (found.getKey() > 0 && !trace.isSplit && LOG.isDebugEnabled()) {
      LOG.debug("traced: lane={} ms={} nanos={}", trace.lane, total / MILLISECOND, trace.nanos);
    }
  }
}
