package dev.braid.client.core;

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
    window.onSaved(SLOW, 0, SLOW, 100, 1_600);
    assertThat(afterProbe(0, 1_600)).isEqualTo(2);
  }

  private int afterProbe(long queuedNanos, int waiting) {
    window.restart();
    window.onSaved(SLOW, 0, queuedNanos, 1, waiting);
    return window.sends();
  }
}
