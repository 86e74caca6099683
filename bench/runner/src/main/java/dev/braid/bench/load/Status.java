package dev.braid.bench.load;

import dev.braid.bench.driver.Clients.Routing;
import java.util.HashMap;
import java.util.Map;

/**
 * How far some agents have got. It steers the run and feeds the progress line; verdicts come from
 * the history alone.
 *
 * @param sending how many generators have more to send
 * @param delivered by group, redeliveries included
 * @param busiest by group, the worker that handled most since the last status
 * @param faults how many faults on clients have been carried out
 * @param routing known only at the end
 */
public record Status(
    int sending,
    long sent,
    long settled,
    long acked,
    long ackedBytes,
    double ackRate,
    Map<Integer, Long> delivered,
    Map<Integer, Busy> busiest,
    double hotP99Millis,
    double quietP99Millis,
    int faults,
    Routing routing) {
  public static final Status NONE = new Status(0, 0, 0, 0, 0, 0, Map.of(), Map.of(), 0, 0, 0, null);

  public record Busy(int worker, long handled) {
    Busy orBusier(Busy other) {
      return other.handled > handled ? other : this;
    }
  }

  public Status plus(Status other) {
    Map<Integer, Long> allDelivered = new HashMap<>(delivered);
    other.delivered.forEach((group, count) -> allDelivered.merge(group, count, Long::sum));
    Map<Integer, Busy> allBusiest = new HashMap<>(busiest);
    other.busiest.forEach((group, busy) -> allBusiest.merge(group, busy, Busy::orBusier));
    return new Status(
        sending + other.sending,
        sent + other.sent,
        settled + other.settled,
        acked + other.acked,
        ackedBytes + other.ackedBytes,
        ackRate + other.ackRate,
        allDelivered,
        allBusiest,
        Math.max(hotP99Millis, other.hotP99Millis),
        Math.max(quietP99Millis, other.quietP99Millis),
        faults + other.faults,
        Routing.sum(routing, other.routing));
  }

  public long deliveredTo(int group) {
    return delivered.getOrDefault(group, 0L);
  }
}
