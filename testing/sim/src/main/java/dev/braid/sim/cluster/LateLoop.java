package dev.braid.sim.cluster;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.broker.replica.LogHost;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.sim.world.Dice;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * A loop for logs, apart from their node's. What passes between the two is late, by a seeded time
 * that is mostly short. The logs' timers and disk are on time meanwhile.
 */
final class LateLoop {
  private static final long TYPICAL_NANOS = 100_000;
  private static final long LONGEST_STALL_NANOS = 20 * MILLISECOND;
  private static final double STALL_CHANCE = 0.002;

  private final Loop loop;
  private final Dice dice;
  private final Queue toLogs = new Queue();
  private final Queue toNode = new Queue();

  LateLoop(Loop loop, Dice dice) {
    this.loop = loop;
    this.dice = dice;
  }

  /** A log has no network: it sends through its node. */
  LogHost host(Disk disk) {
    return new LogHost(new Host(loop, null, dice.fork()), disk, toLogs, toNode);
  }

  /** Its logs hear nothing from their node for this long. */
  void deafen(long nanos) {
    toLogs.heldUntil = loop.nanos() + nanos;
  }

  /** Runs its tasks in order, and not always all that it has. */
  private final class Queue implements Executor {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long heldUntil;

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        drainLater();
      }
    }

    private void drainLater() {
      boolean stalls = dice.chance(STALL_CHANCE);
      long delay =
          stalls ? dice.scale(MILLISECOND, LONGEST_STALL_NANOS) : dice.around(TYPICAL_NANOS);
      loop.schedule(Math.max(delay, heldUntil - loop.nanos()), this::drain);
    }

    private void drain() {
      int batch = dice.chance(0.1) ? dice.between(1, tasks.size()) : tasks.size();
      for (int i = 0; i < batch && loop.nanos() >= heldUntil; i++) {
        tasks.element().run();
        tasks.remove();
      }
      if (!tasks.isEmpty()) {
        drainLater();
      }
    }
  }
}
