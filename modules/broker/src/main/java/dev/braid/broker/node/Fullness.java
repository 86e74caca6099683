package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeUse;
import dev.braid.log.Marks;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.List;

/**
 * How full the fullest of a node's loops has been, and how many messages its logs took meanwhile.
 * Both are averaged alike, so that the controller can tell what the first does not show yet.
 */
final class Fullness {

  private final Loop loop;
  private final Average lately = new Average(Clock.SECOND);

  /** It outlasts the catching up after a failover, in which every loop is full. */
  private final Average usually = new Average(8 * Clock.SECOND);

  private final Marks.Tally busyMicros;
  private long sampledAt;
  private long busyNanos;
  private List<Long> helpersBusyNanos;

  private static final class Average {
    final long memoryNanos;
    double share;
    double messagesPerSecond;

    Average(long memoryNanos) {
      this.memoryNanos = memoryNanos;
    }

    NodeUse.Average add(long nanos, long busyNanos, double ledMessagesPerSecond) {
      if (nanos > 0) {
        double weight = Math.min(1, (double) nanos / memoryNanos);
        share += weight * ((double) busyNanos / nanos - share);
        messagesPerSecond += weight * (ledMessagesPerSecond - messagesPerSecond);
      }
      return new NodeUse.Average(
          Math.clamp(Math.round(100 * share), 0, 100), Math.round(messagesPerSecond));
    }
  }

  Fullness(Loop loop, Marks marks) {
    this.loop = loop;
    this.busyMicros = marks.tally("loop.busy_micros");
    this.sampledAt = loop.nanos();
    this.busyNanos = loop.busyNanos();
    this.helpersBusyNanos = loop.helpersBusyNanos();
  }

  NodeUse.OfLoop sample(double ledMessagesPerSecond) {
    long nanos = loop.nanos() - sampledAt;
    long busy = loop.busyNanos() - busyNanos;
    sampledAt += nanos;
    busyNanos += busy;
    busyMicros.add(busy / 1_000);
    long most = Math.max(busy, Math.min(busiestHelper(), nanos));
    return new NodeUse.OfLoop(
        lately.add(nanos, most, ledMessagesPerSecond),
        usually.add(nanos, most, ledMessagesPerSecond));
  }

  /** Since the last call. A helper tells of its time late, so this may be longer than that was. */
  private long busiestHelper() {
    List<Long> before = helpersBusyNanos;
    helpersBusyNanos = loop.helpersBusyNanos();
    long most = 0;
    for (int i = 0; i < before.size(); i++) {
      most = Math.max(most, helpersBusyNanos.get(i) - before.get(i));
    }
    return most;
  }
}
