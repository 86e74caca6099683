package dev.braid.client.core.worker;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Request;
import java.util.Collection;
import java.util.Optional;

/** How full a worker is, and how much of that is for surges: see {@link Request.Status}. */
final class Utilisation {
  /** Of all its slices, or of those that are surges. {@code busyNanos} only grows. */
  record Part(long busyNanos, long messagesPerSecond, int slices) {
    double load(long costNanos) {
      return (double) messagesPerSecond * costNanos / Clock.SECOND;
    }
  }

  record Reading(Part all, Part surges) {
    static Reading of(Collection<HeldSlice> slices, long busyNanos, long surgeNanos) {
      return new Reading(
          partOf(slices, busyNanos),
          partOf(slices.stream().filter(slice -> slice.isSurge).toList(), surgeNanos));
    }

    private static Part partOf(Collection<HeldSlice> slices, long busyNanos) {
      return new Part(
          busyNanos, slices.stream().mapToLong(it -> it.messagesPerSecond).sum(), slices.size());
    }
  }

  private long sampledAt;
  private long busyNanos;
  private long surgeNanos;
  private double busy;
  private double surgeBusy;

  void start(long now) {
    sampledAt = now;
  }

  void sample(Reading reading, long now) {
    if (now > sampledAt) {
      busy = averaged(busy, reading.all.busyNanos - busyNanos, now);
      surgeBusy = averaged(surgeBusy, reading.surges.busyNanos - surgeNanos, now);
    }
    busyNanos = reading.all.busyNanos;
    surgeNanos = reading.surges.busyNanos;
    sampledAt = now;
  }

  private double averaged(double share, long nanos, long now) {
    return (share + Math.max(0, Math.min(1, (double) nanos / (now - sampledAt)))) / 2;
  }

  long sampledAt() {
    return sampledAt;
  }

  double busy() {
    return busy;
  }

  /** Empty if there are none, so that a cluster of an earlier format can read the status. */
  Optional<Request.Status.Surge> surge(Part surges, long costNanos) {
    return surges.slices == 0
        ? Optional.empty()
        : Optional.of(
            new Request.Status.Surge(
                Math.min(busy, surgeBusy), surges.load(costNanos), surges.slices));
  }
}
