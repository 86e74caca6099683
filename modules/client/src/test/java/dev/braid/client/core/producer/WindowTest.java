package dev.braid.client.core.producer;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowTest {
  private static final long SLOW = 150 * MILLISECOND;

  private final Window window = new Window();

  @Test
  void aLongBacklogFollowsItsProbeInALeapThoughTheAnswerWasSlow() {
    assertThat(afterProbe(SLOW, 1_600)).isEqualTo(25);
  }

  @Test
  void aCrowdOfProducersWithShortBacklogsStillStartsSlowly() {
    assertThat(afterProbe(0, 20)).isEqualTo(2);
  }

  @Test
  void itLeapsOnlyOnce() {
    afterProbe(0, 1_600);
    assertThat(afterProbe(0, 1_600)).isEqualTo(2);
  }

  @Test
  void itDoesNotLeapAfterCrowding() {
    window.onSaved(SLOW, 0, 300, SLOW, 100, 1_600);
    assertThat(afterProbe(0, 1_600)).isEqualTo(2);
  }

  @Test
  void delayLeavesRoomForABatch() {
    for (int trip = 1; trip < 20; trip++) {
      window.onSaved(trip * SLOW, trip * SLOW, 300, trip * SLOW, 1, 1_600);
    }
    assertThat(window.sends()).isEqualTo(14);
  }

  private int afterProbe(long queuedNanos, int waiting) {
    window.restartFrom(1);
    window.onSaved(SLOW, 0, 300, queuedNanos, 1, waiting);
    return window.sends();
  }
}
