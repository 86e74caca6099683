package dev.braid.broker.replica;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.intake.ArrivingFrame;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;

/**
 * Passes an append to its log's leader, if that is this node, and otherwise says who is. During an
 * election it holds appends for a moment. If it refused them at once, thousands of producers would
 * retry again and again, and crowd out the votes.
 */
final class AppendRouter {
  private static final long WAIT_NANOS = 400 * Clock.MILLISECOND;
  private static final long POLL_NANOS = 2 * Clock.MILLISECOND;
  private static final long WAITING_BYTES = 16 << 20;

  private record Held(Client client, Request.Appends one, long until) {
    int bytes() {
      return one.body().bytes().length + 128;
    }
  }

  private final LogContext node;
  private final HostedLogs logs;
  private final Map<Integer, ArrayDeque<Held>> waiting = new TreeMap<>();

  /** On all of the node's loops. */
  private final AtomicLong waitingBytes;

  AppendRouter(LogContext node, HostedLogs logs, AtomicLong waitingBytes) {
    this.waitingBytes = waitingBytes;
    this.node = node;
    this.logs = logs;
  }

  /** Takes those for some logs. Other loops read the same frame for the rest. */
  void onAppends(Client client, Request.Appends appends, IntPredicate taken) {
    AppendsReader in = appends.reader();
    ArrivingFrame frame = new ArrivingFrame(client, in);
    for (boolean more = in.next(); more; ) {
      int log = Ids.logOf(in.lane());
      if (!taken.test(log)) {
        more = in.next();
      } else if ((waiting.containsKey(log) || isElecting(log))
          && waitingBytes.get() <= node.buffers().of(WAITING_BYTES)) {
        hold(client, log, in.copy());
        more = in.next();
      } else {
        more = answer(frame);
      }
    }
  }

  private void hold(Client client, int log, Request.Appends one) {
    if (waiting.putIfAbsent(log, new ArrayDeque<>()) == null) {
      node.loop().schedule(POLL_NANOS, () -> poll(log));
    }
    Held held = new Held(client, one, node.nanos() + WAIT_NANOS);
    waiting.get(log).add(held);
    waitingBytes.addAndGet(held.bytes());
  }

  private void poll(int log) {
    ArrayDeque<Held> queue = waiting.get(log);
    boolean electing = isElecting(log);
    while (!queue.isEmpty() && (!electing || node.nanos() >= queue.peek().until)) {
      Held held = queue.poll();
      waitingBytes.addAndGet(-held.bytes());
      answer(new ArrivingFrame(held.client, held.one.first()));
    }
    if (queue.isEmpty()) {
      waiting.remove(log);
    } else {
      node.loop().schedule(POLL_NANOS, () -> poll(log));
    }
  }

  /** Null unless this node leads the log, and may take appends. */
  private Leader leaderOf(int log) {
    return node.facts().mayServe(node.nanos()) ? logs.leaderOf(log) : null;
  }

  /** Whether it has a replica of the log, and can neither take an append nor say who would. */
  private boolean isElecting(int log) {
    if (leaderOf(log) != null || logs.laneLog(log).isEmpty()) {
      return false;
    }
    int leader = LeaderLocator.leaderIn(logs.routeTo(log));
    return leader == Ids.NO_NODE || leader == node.id();
  }

  /** Deals with at least one append, and returns whether the reader is then at another. */
  private boolean answer(ArrivingFrame frame) {
    AppendsReader in = frame.reader();
    int log = Ids.logOf(in.lane());
    Leader leader = leaderOf(log);
    if (leader != null) {
      return leader.onAppends(frame);
    }
    frame.client().send(in.refused(new Refusal.NotLeader(logs.routeTo(log))));
    return in.next();
  }
}
