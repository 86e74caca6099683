package dev.braid.gateway;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.gateway.RecordFinder.Doubt;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for records in every lane that has lately owned their positions. The lanes take turns, and
 * each is read from its end backwards, in windows that grow. A resent record is usually seconds
 * old, so a lane joins the turns later the longer ago it was sealed: after one turn for a second,
 * and ten for a hundred.
 */
final class LaneSearch {
  private static final Logger LOG = LoggerFactory.getLogger(LaneSearch.class);

  private static final int CONCURRENT_READS = 8;
  private static final int MIN_CALLS = 128;
  private static final long CALL_TIMEOUT_NANOS = 2 * Clock.SECOND;
  private static final long FIRST_WINDOW_RECORDS = 256;
  private static final long PAST_THE_END = Operation.ReadLane.END;

  private final Host host;
  private final Contact node;
  private final long deadline;
  private final long sinceMillis;
  private final Runnable done;

  /** In the order in which they came. */
  private final Set<Doubt> missing;

  private final Map<MessageId, List<Doubt>> byId = new HashMap<>();

  /** How many missing records each position has. */
  private final NavigableMap<Long, Integer> positions = new TreeMap<>();

  private final Queue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingDouble(it -> it.turn));
  private int reading;
  private int calls;
  private long answeredAt;

  LaneSearch(Host host, Contact node, List<Doubt> doubts, long timeoutNanos, Runnable done) {
    this.host = host;
    this.node = node;
    this.answeredAt = host.loop().nanos();
    this.deadline = answeredAt + timeoutNanos;
    this.sinceMillis = host.loop().wallMillis() - RecordFinder.LOOK_BACK_MILLIS;
    this.done = done;
    this.missing = new LinkedHashSet<>(doubts);
    for (Doubt doubt : doubts) {
      byId.computeIfAbsent(doubt.id(), _ -> new ArrayList<>(1)).add(doubt);
      positions.merge(doubt.position(), 1, Integer::sum);
    }
  }

  void start(String topic) {
    call(
        new Operation.DescribeCluster(false),
        result -> {
          if (result instanceof Result.Cluster(ClusterView view)) {
            view.topic(topic).ifPresent(it -> addCursors(view, it.id()));
          }
        });
  }

  boolean isStuck() {
    return host.loop().nanos() - answeredAt > CALL_TIMEOUT_NANOS;
  }

  private void addCursors(ClusterView view, int topic) {
    Map<Long, Long> sealedAt = new HashMap<>();
    view.seals().forEach(seal -> seal.parents().forEach(it -> sealedAt.put(it, seal.timeMillis())));
    long now = host.loop().wallMillis();
    for (LaneInfo lane : view.lanes()) {
      long endMillis = Math.min(now, sealedAt.getOrDefault(lane.id(), now));
      if (lane.topic() == topic && endMillis >= sinceMillis) {
        cursors.add(new Cursor(lane, Math.sqrt((now - endMillis) / 1e3)));
      }
    }
  }

  private void call(Operation operation, Consumer<Result> then) {
    reading++;
    Call.start(
        host,
        node,
        operation,
        CALL_TIMEOUT_NANOS,
        result -> {
          reading--;
          calls++;
          try {
            if (!isUnavailable(result)) {
              answeredAt = host.loop().nanos();
              then.accept(result);
            } else if (!shouldGiveUp()) {
              call(operation, then);
            }
          } finally {
            advance();
          }
        });
  }

  private static boolean isUnavailable(Result result) {
    return result instanceof Result.Failed failed
        && failed.problem().code() == Problem.Code.UNAVAILABLE;
  }

  /** Time alone is no reason: a write waits for a failover too. */
  private boolean shouldGiveUp() {
    return (calls >= MIN_CALLS && host.loop().nanos() >= deadline)
        || missing.stream().allMatch(Doubt::isAbandoned);
  }

  private void advance() {
    if (shouldGiveUp()) {
      cursors.clear();
    }
    while (reading < CONCURRENT_READS && !cursors.isEmpty()) {
      cursors.remove().read();
    }
    if (reading == 0) {
      missing.removeIf(Doubt::isAbandoned);
      if (!missing.isEmpty()) {
        LOG.info(
            "{} records that passed for duplicates were not found in their lanes", missing.size());
      }
      missing.forEach(Doubt::onNotFound);
      done.run();
    }
  }

  private void match(Delivery stored) {
    for (Doubt doubt : byId.getOrDefault(stored.id(), List.of())) {
      if (missing.remove(doubt)) {
        positions.compute(doubt.position(), (_, n) -> n == 1 ? null : n - 1);
        doubt.onFound();
      }
    }
  }

  /** One lane's place in the search. It reads forwards through the window [start, end). */
  private final class Cursor {
    final LaneInfo lane;
    long start = PAST_THE_END;
    long end = PAST_THE_END;
    long offset = PAST_THE_END;
    long nextWindowRecords = FIRST_WINDOW_RECORDS;
    boolean isLastWindow;
    double turn;

    Cursor(LaneInfo lane, double firstTurn) {
      this.turn = firstTurn;
      this.lane = lane;
    }

    /** Does nothing once the lane can hold no missing record. */
    void read() {
      var wanted = positions.subMap(lane.range().start(), lane.range().end());
      if (!wanted.isEmpty()) {
        Range range = new Range(wanted.firstKey(), wanted.lastKey() + 1);
        call(
            new Operation.ReadLane(lane.id(), range, offset),
            result -> {
              if (result instanceof Result.Messages(Page page)) {
                onPage(page);
              }
            });
      }
    }

    void onPage(Page page) {
      turn += offset == PAST_THE_END ? 0 : 1;
      for (Delivery stored : page.deliveries()) {
        isLastWindow |= stored.timeMillis() < sinceMillis;
        match(stored);
      }
      isLastWindow |= page.from() > offset; // Retention has deleted what is earlier.
      offset = page.to();
      if (offset < end && page.to() > page.from()) {
        cursors.add(this);
        return;
      }
      end = Math.min(start, page.to());
      start = Math.max(0, end - nextWindowRecords);
      offset = start;
      nextWindowRecords *= 4;
      if (!isLastWindow && start < end) {
        cursors.add(this);
      }
    }
  }
}
