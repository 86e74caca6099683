package dev.braid.client.core.producer;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Keeps the sends of split keys to the pace that a late log has asked for. They leave in batches,
 * which cost the least, and their outboxes take turns. See journal/pacing.md.
 */
final class Pacer {
  /** A batch has this many sends, if they take between the next two times at the log's pace. */
  private static final int BATCH_SENDS = 8;

  private static final long SHORTEST_BATCH_NANOS = 2 * Clock.MILLISECOND;
  private static final long LONGEST_BATCH_NANOS = 500 * Clock.MILLISECOND;

  private static final int LONE_BATCHES = 3;
  private static final long LATE_TIMER_NANOS = 20 * Clock.MILLISECOND;

  /** Only an answer can lift the pace, so some send must go now and then. */
  private static final long LONGEST_GAP_MICROS = 1_000_000;

  private final Host host;
  private final Consumer<Outbox> pump;

  /** By log. Most have none. */
  private final Map<Integer, Pace> paces = new HashMap<>();

  /** The keys that have been paced, since no log last had a pace. Any thread may read it. */
  private final Set<Long> keys = ConcurrentHashMap.newKeySet();

  Pacer(Host host, Consumer<Outbox> pump) {
    this.host = host;
    this.pump = pump;
  }

  /**
   * An answer gives the log's present gap, which is 0 if it asks for none. But an answer to a split
   * key speaks only of that key, since the log paces only those that make its load.
   */
  void onAnswer(Outbox answered, long gapMicros) {
    if (gapMicros == 0 && (paces.isEmpty() || !paces.containsKey(answered.log()))) {
      return;
    }
    Pace pace = paces.computeIfAbsent(answered.log(), unused -> new Pace());
    if (gapMicros > 0) {
      pace.setGap(gapMicros);
      if (answered.hasOnlySplitKeys() && pace.keys.add(keyOf(answered))) {
        keys.add(keyOf(answered));
      }
    } else if (!answered.hasOnlySplitKeys()
        || (pace.keys.remove(keyOf(answered)) && pace.keys.isEmpty())) {
      paces.remove(answered.log());
      pace.held.forEach(outbox -> outbox.window.restart());
      pace.run();
      if (paces.isEmpty()) {
        keys.clear();
      }
    }
  }

  private static long keyOf(Outbox outbox) {
    return Position.keyStart(outbox.first().position);
  }

  boolean pacesKeyOf(Send send) {
    return keys.contains(Position.keyStart(send.position));
  }

  /** Null unless its sends are paced. Another key's sends never wait behind a split one's. */
  Pace of(Outbox outbox) {
    Pace pace = paces.isEmpty() || !outbox.hasOnlySplitKeys() ? null : paces.get(outbox.log());
    return pace != null && outbox.first() != null && pace.keys.contains(keyOf(outbox))
        ? pace
        : null;
  }

  /** One log's. */
  final class Pace implements Runnable {
    private final Set<Long> keys = new HashSet<>();
    private List<Outbox> held = new ArrayList<>();
    private long gapNanos;
    private long nextAt;

    // Of the latest batch.
    private long batchAt;
    private long mostSends;
    private long sends;

    /** How many batches in a row have had one send. */
    private long loneBatches;

    private void setGap(long micros) {
      boolean first = gapNanos == 0;
      gapNanos = Math.min(micros, LONGEST_GAP_MICROS) * 1_000;
      if (first) {
        // Every producer is told at once, and they must not keep in step.
        nextAt = host.loop().nanos() + host.random().nextLong(batchSends() * gapNanos);
      }
    }

    /** Whether the outbox's next send may leave. If not, the outbox will be pumped. */
    boolean take(Outbox outbox, long now) {
      if (now >= nextAt) {

        // Timers are late, which must not slow a backlog.
        nextAt = sends < mostSends ? now : Math.max(nextAt, now - SHORTEST_BATCH_NANOS);
        batchAt = now;
        loneBatches = sends == 1 ? loneBatches + 1 : 0;
        mostSends = batchSends();
        sends = 0;
      }
      if (now == batchAt && sends < mostSends) {
        nextAt += (chargeFor(sends + 1) - chargeFor(sends)) * gapNanos;
        sends++;
        return true;
      } else if (held.isEmpty()) {
        host.loop().schedule(nextAt - now, this);
      }
      held.add(outbox);

      outbox.awaitTurn();
      return false;
    }

    /** A short batch counts as a full one, unless the caller seems to await each answer. */
    private long chargeFor(long count) {
      return count == 0 || (count == 1 && loneBatches >= LONE_BATCHES) ? count : mostSends;
    }

    private long usualBatchNanos() {
      return Math.max(SHORTEST_BATCH_NANOS, Math.min(BATCH_SENDS * gapNanos, LONGEST_BATCH_NANOS));
    }

    /**
     * What its sends report as their delay, so that the log sheds lanes if another has room. The
     * wait for the next batch is left out.
     */
    int backlogMillis(Outbox outbox, long now) {
      long nanos = now - outbox.nextWaiting().madeAt - usualBatchNanos() * 3 / 2 - LATE_TIMER_NANOS;
      return (int) (Math.max(0, Math.min(nanos, Clock.SECOND)) / Clock.MILLISECOND);
    }

    /** It varies, or producers would fall into step. */
    private long batchSends() {
      long nanos = usualBatchNanos();
      return Math.max(1, (nanos / 2 + host.random().nextLong(nanos)) / gapNanos);
    }

    @Override
    public void run() {
      List<Outbox> inTurn = held;
      held = new ArrayList<>();
      Collections.rotate(inTurn, -1);
      for (Outbox outbox : inTurn) {
        outbox.onTurn(host.loop().nanos());
        pump.accept(outbox);
      }
    }
  }
}
