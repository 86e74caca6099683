package dev.braid.net;

import dev.braid.protocol.port.Clock;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * A loop's load, less its waiting for a core. On a machine with no core to spare, a loop with
 * little to do looks loaded, and another thread would only slow it. It runs on that loop.
 */
final class CoreUse {
  private static final long WINDOW_NANOS = 40 * Clock.MILLISECOND;

  /** Longer than the burst that follows a pause. */
  private static final long MEMORY_NANOS = 5 * WINDOW_NANOS;

  private final DoubleSupplier wanted;
  private final LongSupplier threadCpuNanos;
  private long sampledAt = System.nanoTime();
  private long cpuNanos;
  private double running;
  private double lately;

  /** Of a loop that works, or waits to, for that share of its time. */
  CoreUse(DoubleSupplier wanted, LongSupplier threadCpuNanos) {
    this.wanted = wanted;
    this.threadCpuNanos = threadCpuNanos;
  }

  /** In each turn. */
  void sample() {
    long now = System.nanoTime();
    if (now - sampledAt >= WINDOW_NANOS) {
      long spent = threadCpuNanos.getAsLong();
      running = (double) (spent - cpuNanos) / (now - sampledAt);
      lately += (load() - lately) * Math.min(1, (double) (now - sampledAt) / MEMORY_NANOS);
      sampledAt = now;
      cpuNanos = spent;
    }
  }

  double load() {
    return Math.min(wanted.getAsDouble(), running);
  }

  /** Its mean. */
  double lately() {
    return lately;
  }
}
