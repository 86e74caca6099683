package dev.braid.broker.relay;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayWindowTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a calm way,             2,   10,   15,  0",
    "a long way,            90,   90,   95,  0",
    "one lost packet,        2,    2,  200,  0",
    "a standing queue,       2,   42,   60, 10",
    "a very long queue,      2,  900,  900, 20",
    "a queue that has gone,  2,  900,    3,  0"
  })
  void packetsAreSpacedOnlyByAStandingQueue(
      String way, int first, int second, int third, int gapMillis) {
    RelayWindow window = new RelayWindow();
    long now = 0;
    for (int millis : new int[] {first, second, third}) {
      window.onSent(now, 1);
      now += millis * MILLISECOND;
      window.onTaken(now, 1, 0);
    }

    assertThat(window.gapNanos()).as(way).isEqualTo(gapMillis * MILLISECOND);
  }

  @Test
  void aNodeThatStallsNowAndThenStillGetsAllThatItCanRead() {
    RelayWindow window = new RelayWindow();
    long now = 0;
    for (int trip = 0; trip < 200; trip++) {
      now = fillAndTake(window, now, trip % 3 == 0 ? 150 : 30, 0);
    }

    assertThat(window.size()).isGreaterThan(1 << 20);

    window.setNodeBusy(false);
    assertThat(window.size()).as("if its loop is idle").isLessThanOrEqualTo(128 << 10);
  }

  @Test
  void aLongQueueAtTheNodeNarrowsItAgain() {
    RelayWindow window = new RelayWindow();
    long now = 0;
    for (int trip = 0; trip < 100; trip++) {
      now = fillAndTake(window, now, trip < 80 ? 10 : 600, 1_000);
    }

    assertThat(window.size()).isLessThan(32 << 10);
  }

  @Test
  void aRelayWhoseRequestsHaveWaitedGainsOnOneWhoseHaveNot() {
    RelayWindow old = new RelayWindow();
    RelayWindow young = new RelayWindow();
    long now = 0;
    for (int trip = 0; trip < 50; trip++) {
      fillAndTake(old, now, trip == 0 ? 5 : 150, 800);
      now = fillAndTake(young, now, trip == 0 ? 5 : 150, 0);
    }

    assertThat(old.size()).isGreaterThan(4 * young.size());
  }

  /** Returns the time at which the round trip ends. */
  private static long fillAndTake(RelayWindow window, long now, int tripMillis, int waitedMillis) {
    window.setNodeBusy(true);
    int weight = (int) window.size();
    window.onSent(now, weight);
    window.onTaken(now + tripMillis * MILLISECOND, weight, waitedMillis * MILLISECOND);
    return now + tripMillis * MILLISECOND;
  }
}
