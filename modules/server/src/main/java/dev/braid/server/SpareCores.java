package dev.braid.server;

import dev.braid.protocol.port.Clock;
import dev.braid.server.memory.Kernel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets work that can wait keep out of the way while the machine has no core to spare. A low
 * priority would not do: a starved thread holds up every collection, and may hold a class's lock.
 */
final class SpareCores {
  private static final Path LOAD = Path.of("/proc/loadavg");

  /** The load is the whole host's, also in a container that may use only a few of its cores. */
  private static final int HOST_CORES = Kernel.onlineCores();

  private static final long TURN_NANOS = 50 * Clock.MILLISECOND;
  private static final long PAUSE_NANOS = 100 * Clock.MILLISECOND;

  private final BooleanSupplier isCrowded;
  private final long patienceNanos;
  private long waitedNanos;
  private long turnEndsAt = System.nanoTime();

  /** Once it has waited for {@code patience} in all, the work goes on regardless. */
  SpareCores(BooleanSupplier isCrowded, Duration patience) {
    this.isCrowded = isCrowded;
    this.patienceNanos = patience.toNanos();
  }

  static SpareCores ofThisMachine(Duration patience) {
    return new SpareCores(SpareCores::isMachineCrowded, patience);
  }

  /** For the work to call between its steps, however small they are. */
  void await() {
    if (System.nanoTime() - turnEndsAt >= 0) {
      while (waitedNanos < patienceNanos && isCrowded.getAsBoolean()) {
        long began = System.nanoTime();
        LockSupport.parkNanos(PAUSE_NANOS);
        waitedNanos += System.nanoTime() - began;
      }
      turnEndsAt = System.nanoTime() + TURN_NANOS;
    }
  }

  Duration waited() {
    return Duration.ofNanos(waitedNanos);
  }

  private static boolean isMachineCrowded() {
    try {
      return runnableThreads(Files.readString(LOAD)) > HOST_CORES;
    } catch (IOException notLinux) {
      return false;
    }
  }

  /** How many want a core at this instant: the 9 of {@code 0.52 0.58 0.59 9/467 1234}. */
  static int runnableThreads(String load) {
    int end = load.indexOf('/');
    return Integer.parseInt(load, load.lastIndexOf(' ', end) + 1, end, 10);
  }
}
