package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeUse;
import dev.braid.log.Marks;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;

/**
 * How full a node's loop has been, and how many messages its logs took meanwhile. Both are averaged
 * alike, so that the controller can tell what the first does not show yet.
 */
final class Fullness {

  private final Loop loop;
  private final Average lately = new Average(Clock.SECOND);

  /** It outlasts the catching up after a failover, in which every loop is full. */
  private final Average usually = new Average(8 * Clock.SECOND);

  private final Marks.Tally busyMicros;
  private long sampledAt;
  private long busyNanos;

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
  }

  NodeUse.OfLoop sample(double ledMessagesPerSecond) {
    long nanos = loop.nanos() - sampledAt;
    long busy = loop.busyNanos() - busyNanos;
    sampledAt += nanos;
    busyNanos += busy;
    busyMicros.add(busy / 1_000);
    return new NodeUse.OfLoop(
        lately.add(nanos, busy, ledMessagesPerSecond),
        usually.add(nanos, busy, ledMessagesPerSecond));
  }
}
