package dev.braid.client.core.worker;

import dev.braid.protocol.Limits;
import dev.braid.protocol.control.WindowedMin;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.HashMap;
import java.util.Map;

/**
 * The queueing delay between a worker and each node. A lease echoes a status and says how long the
 * node held it, which gives a round trip, as in RTCP.
 */
final class LeaseDelays {
  private record Sample(int millis, int previousMillis, long at) {}

  /** To any node, so that a worker that is far away or short of CPU blames none of them. */
  private final WindowedMin quickest = new WindowedMin();

  private final Map<Integer, Sample> byNode = new HashMap<>();

  void onLease(int node, Reply.Lease lease, long now) {
    long roundTrip = Math.max(0, now - lease.stampNanos() - lease.heldNanos());
    quickest.add(now, roundTrip);
    int millis = (int) (quickest.excess(roundTrip) / Clock.MILLISECOND) + 1;
    Sample previous = byNode.get(node);
    byNode.put(node, new Sample(millis, previous == null ? 0 : previous.millis, now));
  }

  /** The lesser of the last two, since one may have met a stall; or 0 if none is recent. */
  int millisTo(int node, long now) {
    Sample sample = byNode.get(node);
    return sample == null || now - sample.at > Limits.DELAY_REPORT_NANOS
        ? 0
        : Math.min(sample.millis, sample.previousMillis);
  }
}
