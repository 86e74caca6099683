package dev.braid.sim.check;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.SubKey;
import dev.braid.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The handler calls that one group has under way. No sub-key is in two of them at once, unless the
 * earlier has timed out or its worker has failed: it has stopped, or the leader of the slice has
 * not heard from it and has given it to another.
 */
public final class Calls {
  /** A replayed dead letter names no lane, so any leader may be that of its slice. */
  private static final int REPLAYED = Ids.logOf(0);

  private record Call(long number, Caller caller, long beganAt, int log) {}

  /** One worker. */
  public final class Caller {
    private final String name;
    private final long timeoutNanos;

    /** By log: when its leader last could have taken this worker for failed. */
    private final Map<Integer, Long> missedAt = new HashMap<>();

    private int underWay;
    private boolean stopped;

    private Caller(String name, long timeoutNanos) {
      this.name = name;
      this.timeoutNanos = timeoutNanos;
    }

    /** Returns what to run when the call ends. */
    public Runnable begin(List<Delivery> batch) {
      long number = count++;
      for (Delivery delivery : batch) {
        Call call = new Call(number, this, world.now(), Ids.logOf(delivery.lane()));
        Call other = bySubKey.put(SubKey.of(delivery.message()), call);
        Promise.ONE_CALL.require(
            other == null || other.number == number || other.caller.isExcused(other, call),
            () ->
                name
                    + " began "
                    + delivery.id()
                    + " while "
                    + other.caller.name
                    + " had its sub-key");
      }
      underWay++;
      return () -> {
        underWay--;
        for (Delivery delivery : batch) {
          bySubKey.computeIfPresent(
              SubKey.of(delivery.message()), (_, call) -> call.number == number ? null : call);
        }
      };
    }

    public boolean isInACall() {
      return underWay > 0;
    }

    /** The leader of this log has not heard from it for most of a lease. */
    public void onMissedBy(int log) {
      missedAt.put(log, world.now());
      missedAt.put(REPLAYED, world.now());
    }

    public void onStopped() {
      stopped = true;
    }

    /**
     * The later call's log matters if the group has been made anew. The worker's clock may run a
     * tenth fast.
     */
    private boolean isExcused(Call call, Call later) {
      boolean wasMissed =
          missedAt.getOrDefault(call.log, Long.MIN_VALUE) >= call.beganAt
              || missedAt.getOrDefault(later.log, Long.MIN_VALUE) >= call.beganAt;
      return stopped
          || (wasMissed && later.caller != this)
          || world.now() - call.beganAt >= timeoutNanos / 10 * 9;
    }
  }

  private final World world;
  private final Map<SubKey, Call> bySubKey = new HashMap<>();
  private long count;

  public Calls(World world) {
    this.world = world;
  }

  public Caller join(String name, long timeoutNanos) {
    return new Caller(name, timeoutNanos);
  }
}
