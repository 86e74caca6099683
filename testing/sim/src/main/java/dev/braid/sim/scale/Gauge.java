package dev.braid.sim.scale;

import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork.Frame;
import dev.braid.sim.world.World;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** What one machine has done since a reset. Its CPU time is real, and so varies from run to run. */
final class Gauge {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  final Machine machine;
  long cpuNanos;
  long longestTaskNanos;
  long sentBytes;
  long receivedBytes;

  Gauge(World world, Machine machine) {
    this.machine = machine;
    machine.runTasksWith(this::time);
    world.network().tap(this::count);
  }

  void reset() {
    cpuNanos = longestTaskNanos = sentBytes = receivedBytes = 0;
  }

  private void time(Runnable task) {
    long began = THREADS.getCurrentThreadCpuTime();
    task.run();
    long spent = THREADS.getCurrentThreadCpuTime() - began;
    cpuNanos += spent;
    longestTaskNanos = Math.max(longestTaskNanos, spent);
  }

  private long count(Frame frame) {
    sentBytes += frame.from() == machine ? frame.bytes().length : 0;
    receivedBytes += frame.to() == machine ? frame.bytes().length : 0;
    return 0;
  }
}
