package dev.braid.broker.group;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Clock;
import org.junit.jupiter.api.Test;

/** How backlog reads answer the queueing that producers report. */
class ReadWindowTest {
  private static final int LANE_RATE = 80_000;

  private long now;
  private final ReadWindow window =
      new ReadWindow(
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
          LANE_RATE);

  @Test
  void besideLiveDeliveryItStartsSlowly() {
    window.restart(true);
    assertThat(read(2, 0)).isLessThan(LANE_RATE / 2);
    assertThat(read(30, 0)).isGreaterThan(8 * LANE_RATE);
  }

  @Test
  void oneLargeReadDoesNotStopTheRestForLong() {
    window.restart(true);
    assertThat(window.onRead(10 * LANE_RATE)).isLessThan(Clock.SECOND);
  }

  @Test
  void aloneItsRateIsNotLimited() {
    window.restart(false);
    assertThat(window.onRead(LANE_RATE)).isZero();
  }

  @Test
  void queueingSlowsItUntilItEnds() {
    rest(0);
    window.restart(true);
    read(30, 0);
    assertThat(read(10, 20)).isLessThan(LANE_RATE / 2);
    assertThat(read(50, 0)).isGreaterThan(8 * LANE_RATE);
  }

  /** As when most sends go through a relay. */
  @Test
  void delayThatWasThereBeforeTheReadsDoesNotSlowThem() {
    rest(20);
    window.restart(true);
    assertThat(read(30, 20)).isGreaterThan(8 * LANE_RATE);
  }

  @Test
  void delayThatFollowsTheReadsNeverBecomesTheBase() {
    rest(0);
    window.restart(true);
    long rate = 0;
    for (int period = 0; period < 600; period++) {
      rate = read(1, (int) (rate / LANE_RATE));
      assertThat(rate).isLessThan(8 * LANE_RATE);
    }
  }

  private void rest(int queueingMillis) {
    for (int tick = 0; tick < 100; tick++) {
      window.onQueueing(queueingMillis, false);
    }
  }

  /** Reads as fast as it may, and returns the messages a second of the last period. */
  private long read(int periods, int queueingMillis) {
    long messages = 0;
    for (int period = 0; period < periods; period++) {
      messages = 0;
      for (long end = now + 100 * MILLISECOND; now < end; messages += 100) {
        long pause = window.onRead(100);
        now += pause;
        window.onReadingFor(pause);
      }
      window.onQueueing(queueingMillis, true);
    }
    return 10 * messages;
  }
}
