package dev.braid.broker.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.port.Clock;
import org.junit.jupiter.api.Test;

/** A lane that saves messages of which none was fresh. Its worker takes 1,000 a second. */
class HeldUpHeatTest {
  @Test
  void aSaleThatGoesOnIsBelievedWithinASecond() {
    assertThat(isBelieved(30, 100)).isTrue();
  }

  @Test
  void theBurstAfterAFailoverIsNot() {
    assertThat(isBelieved(100, 12)).isFalse();
  }

  private static boolean isBelieved(int messagesEachStep, int steps) {
    Meter meter = new Meter(0);
    HotLaneDetector detector = HotLaneDetector.of(meter, Clock.MILLISECOND, Tuning.DEFAULT);
    boolean believed = false;
    for (int step = 1; step <= 100; step++) {
      for (int i = 0; step <= steps && i < messagesEachStep; i++) {
        meter.onSaved(1);
      }
      meter.advance(step * Meter.STEP_NANOS);
      believed |= detector.alarm(true).isPresent();
    }
    return believed;
  }
}
