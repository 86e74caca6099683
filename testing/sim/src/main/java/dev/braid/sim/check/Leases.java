package dev.braid.sim.check;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What each worker of one group is entitled to believe, going by the frames that it has read and
 * sent. While one may handle a position of a lane, no other does.
 */
public final class Leases {
  private record Granted(long lane, Range range) {}

  /** One worker's beliefs. */
  public final class Holder {
    private final String name;
    private final Clock clock;
    private final Map<Long, Granted> grants = new HashMap<>();
    private final Map<Long, Long> leasedUntil = new HashMap<>();
    private final Map<Long, Long> receivedTo = new HashMap<>();
    private final Set<Long> returned = new HashSet<>();

    private Holder(String name, Clock clock) {
      this.name = name;
      this.clock = clock;
    }

    public void onRead(Reply reply) {
      if (reply instanceof Reply.Assign assign) {
        grants.put(assign.grant(), new Granted(assign.lane(), assign.range()));
      } else if (reply instanceof Reply.Deliver deliver) {
        receivedTo.merge(deliver.grant(), deliver.page().to(), Math::max);
      } else if (reply instanceof Reply.Lease lease) {
        for (long grant : lease.grants()) {
          if (grants.containsKey(grant) && !returned.contains(grant)) {
            leasedUntil.merge(grant, lease.stampNanos() + Limits.LEASE_NANOS, Math::max);
          }
        }
      }
    }

    public void onSent(Request request) {
      if (request instanceof Request.Return given) {
        leasedUntil.remove(given.grant());
        returned.add(given.grant());
      }
    }

    public void onHandled(Sent sent, Delivery delivery) {
      Promise.LEASED.require(
          mayHandle(delivery, sent.position), () -> name + " handled " + sent + " with no lease");
      for (Holder other : holders) {
        Promise.LEASED.require(
            other == this || !other.mayHandle(delivery, sent.position),
            () -> name + " handled " + sent + " under " + other.name + "'s lease");
      }
    }

    /** The worker will handle nothing more. */
    public void onEnded() {
      holders.remove(this);
    }

    /** A lease may outlive its slice, provided that the slice has nothing from this offset on. */
    private boolean mayHandle(Delivery delivery, long position) {
      long now = clock.nanos();
      leasedUntil.values().removeIf(until -> until <= now);
      for (long grant : leasedUntil.keySet()) {
        Granted slice = grants.get(grant);
        if (slice.lane() == delivery.lane()
            && slice.range().contains(position)
            && receivedTo.getOrDefault(grant, 0L) > delivery.offset()) {
          return true;
        }
      }
      return false;
    }
  }

  private final List<Holder> holders = new ArrayList<>();

  public Holder join(String name, Clock clock) {
    Holder holder = new Holder(name, clock);
    holders.add(holder);
    return holder;
  }
}
