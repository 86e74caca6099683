package dev.braid.sim.check;

import dev.braid.api.Delivery;
import dev.braid.protocol.model.Position;
import dev.braid.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The handler calls that one group has under way. No sub-key is in two of them at once, unless the
 * earlier has timed out or its worker has failed.
 */
public final class Calls {
  private record Call(long number, Caller caller, long beganAt) {}

  /** One worker. */
  public final class Caller {
    private final String name;
    private final long timeoutNanos;
    private long failedAt = Long.MIN_VALUE;

    private Caller(String name, long timeoutNanos) {
      this.name = name;
      this.timeoutNanos = timeoutNanos;
    }

    /** Returns what to run when the call ends. */
    public Runnable begin(List<Delivery> batch) {
      Call call = new Call(count++, this, world.now());
      for (Delivery delivery : batch) {
        Call other = byPosition.put(positionOf(delivery), call);
        Promise.ONE_CALL.require(
            other == null || other.equals(call) || other.caller.isExcused(other),
            () ->
                name
                    + " began "
                    + delivery.id()
                    + " while "
                    + other.caller.name
                    + " had its sub-key");
      }
      return () -> batch.forEach(delivery -> byPosition.remove(positionOf(delivery), call));
    }

    public boolean hasCallUnderWay() {
      return byPosition.values().stream().anyMatch(it -> it.caller == this && !isExcused(it));
    }

    /** A node that is up has not heard from it for most of a lease. */
    public void onOutOfTouch() {
      failedAt = Math.max(failedAt, world.now());
    }

    /** A worker that leaves or is refused has not failed: only its silence can excuse it. */
    public void onCrashed() {
      failedAt = Long.MAX_VALUE;
    }

    /** The worker's clock may run a tenth fast. */
    private boolean isExcused(Call call) {
      return failedAt >= call.beganAt || world.now() - call.beganAt >= timeoutNanos / 10 * 9;
    }
  }

  private final World world;
  private final Map<Long, Call> byPosition = new HashMap<>();
  private long count;

  public Calls(World world) {
    this.world = world;
  }

  public Caller join(String name, long timeoutNanos) {
    return new Caller(name, timeoutNanos);
  }

  private static long positionOf(Delivery delivery) {
    return Position.of(delivery.message().key(), delivery.message().subKey());
  }
}
