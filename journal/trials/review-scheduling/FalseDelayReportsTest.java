package dev.braid.broker.load;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Clock;
import org.junit.jupiter.api.Test;

/** A log counts as slow only if all its topics do, whatever one topic's producers report. */
class FalseDelayReportsTest {
  private long now;
  private final LogDelay delay =
      new LogDelay(
          new Clock() {
            @Override
            public long nanos() {
              return now;
            }

            @Override
            public long wallMillis() {
              return now / MILLISECOND;
            }
          },
          80_000);

  /** The control. */
  @Test
  void besideABusyTopic() {
    assertThat(periodsBehind(10)).isZero();
  }

  @Test
  void besideAQuietTopic() {
    assertThat(periodsBehind(1)).isZero();
  }

  /** Of 600. Every commit takes 2 ms, but one principal reports 255 ms with each send. */
  private int periodsBehind(int honestSendsPerPeriod) {
    int behind = 0;
    for (int period = 0; period < 600; period++) {
      for (int i = 0; i < honestSendsPerPeriod; i++) {
        delay.onSaved(1, "alice", 2 * MILLISECOND, 1, false);
      }
      for (int i = 0; i < 8; i++) {
        delay.onSaved(2, "mallory", 2 * MILLISECOND, 255, false);
      }
      now += LogDelay.PERIOD_NANOS;
      delay.endPeriod();
      behind += delay.wasBehindLately() ? 1 : 0;
    }
    return behind;
  }
}
