package dev.braid.sim.check;

import dev.braid.api.Delivery;
import dev.braid.protocol.Limits;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What each worker of one group is entitled to believe, going by the frames that it has read and
 * sent. While one may handle a position of a lane, no other does.
 */
public final class Leases {
  /** One worker's beliefs. */
  public final class Holder {
    private final String name;
    private final Clock clock;
    private final Map<Long, Reply.Assign> grants = new HashMap<>();
    private final Map<Long, Long> leasedUntil = new HashMap<>();
    private final Map<Long, Long> receivedTo = new HashMap<>();
    private final Set<Long> returned = new HashSet<>();

    private Holder(String name, Clock clock) {
      this.name = name;
      this.clock = clock;
    }

    public void onRead(Reply reply) {
      if (reply instanceof Reply.Assign assign) {
        grants.put(assign.grant(), assign);
        latestGroupId = Math.max(latestGroupId, assign.group());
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

    /** The group ID of the grant under which it handles a message. Each seek gives a new ID. */
    public int groupIdOf(Sent sent, Delivery delivery) {
      return grantFor(delivery, sent.position).map(Reply.Assign::group).orElse(Integer.MAX_VALUE);
    }

    /** The worker will handle nothing more. */
    public void onEnded() {
      holders.remove(this);
    }

    private boolean mayHandle(Delivery delivery, long position) {
      return grantFor(delivery, position).isPresent();
    }

    /** A lease may outlive its slice, provided that the slice has nothing from this offset on. */
    private Optional<Reply.Assign> grantFor(Delivery delivery, long position) {
      long now = clock.nanos();
      leasedUntil.values().removeIf(until -> until <= now);
      for (long grant : leasedUntil.keySet()) {
        Reply.Assign slice = grants.get(grant);
        if (slice.lane() == delivery.lane()
            && slice.range().contains(position)
            && receivedTo.getOrDefault(grant, 0L) > delivery.offset()) {
          return Optional.of(slice);
        }
      }
      return Optional.empty();
    }
  }

  private final List<Holder> holders = new ArrayList<>();
  private int latestGroupId;

  public int latestGroupId() {
    return latestGroupId;
  }

  public Holder join(String name, Clock clock) {
    Holder holder = new Holder(name, clock);
    holders.add(holder);
    return holder;
  }
}
