package dev.braid.broker.lane;

import java.util.ArrayDeque;
import java.util.List;

/**
 * How far back a log remembers producers: to the time that its clock showed one window of uptime
 * ago. A jump in the time of day therefore forgets nobody early.
 */
public final class ProducerWindow {
  /** A producer is remembered for up to this fraction of a window longer than it need be. */
  private static final int STEPS = 4;

  record Image(long startMillis, List<LogClock> steps) {
    static final Image EMPTY = new Image(0, List.of());
  }

  /** The log's clock at each step within the window, oldest first. */
  private final ArrayDeque<LogClock> steps;

  private long startMillis;

  ProducerWindow(Image image) {
    startMillis = image.startMillis;
    steps = new ArrayDeque<>(image.steps);
  }

  Image image() {
    return new Image(startMillis, List.copyOf(steps));
  }

  /** Producers whose stamps are all before this time are forgotten. */
  long startMillis() {
    return startMillis;
  }

  public boolean isDueToSlide(LogClock now, long windowMillis) {
    return steps.isEmpty()
        || now.uptimeMillis() - steps.getLast().uptimeMillis() >= windowMillis / STEPS;
  }

  void slide(LogClock now, long windowMillis) {
    if (isDueToSlide(now, windowMillis)) {
      steps.add(now);
    }
    while (!steps.isEmpty() && now.uptimeMillis() - steps.peek().uptimeMillis() >= windowMillis) {
      startMillis = steps.remove().timeMillis();
    }
  }
}
