package dev.braid.broker.relay;

import dev.braid.protocol.control.AimdWindow;
import dev.braid.protocol.control.WindowedMin;

/**
 * The requests that a {@link RelayStream} has on their way, and the window that bounds them. It
 * starts narrow: when a node falters, producers try every relay in the cluster, and hundreds of
 * wide windows would put seconds of requests ahead of its heartbeats.
 */
final class RelayWindow {
  private static final int MIN_WEIGHT = 4 << 10;
  private static final int MAX_WEIGHT = 8 * RelayStream.BATCH_WEIGHT;

  private final AimdWindow window = new AimdWindow(MIN_WEIGHT, MAX_WEIGHT);
  private final WindowedMin quickest = new WindowedMin();
  private long sentWeight;
  private long takenWeight;

  /** One request at a time is timed: the one that brought the weight sent to this. */
  private long timedWeight;

  private long timedAt;
  private long mostInFlight;

  boolean isEmpty() {
    return sentWeight == takenWeight;
  }

  long size() {
    return (long) window.size();
  }

  long inFlight() {
    return sentWeight - takenWeight;
  }

  boolean hasRoom() {
    return inFlight() < size();
  }

  /** Whether it is over half full. That lasts only if requests queue, since otherwise it widens. */
  boolean isHalfFull() {
    return inFlight() > size() / 2;
  }

  void onSent(long now, int weight) {
    sentWeight += weight;
    mostInFlight = Math.max(mostInFlight, inFlight());
    if (timedWeight == 0) {
      timedWeight = sentWeight;
      timedAt = now;
    }
  }

  void onTaken(long now, int weight) {
    takenWeight += weight;
    if (timedWeight == 0 || takenWeight < timedWeight) {
      return;
    }
    quickest.add(now, now - timedAt);
    window.onAck(
        now, timedAt, quickest.excess(now - timedAt), window.size(), (double) mostInFlight);
    timedWeight = 0;
    mostInFlight = 0;
  }
}
