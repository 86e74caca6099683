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
  void aBacklogWithNoNumberedSendInheritsANarrowWindow() {
    Window sealed = new Window();
    sealed.restart();
    window.inherit(sealed, 0);
    assertThat(window.sends()).isEqualTo(1);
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

  @Test
  void aFullWindowWidensUnderAStandingDelayAndHalvesWhenItGrows() {
    window.onSaved(SLOW, 0, SLOW, 2, 100);
    for (int trip = 1; trip <= 3; trip++) {
      window.onSaved((trip + 1) * SLOW, trip * SLOW, SLOW, window.sends(), 100);
    }
    assertThat(window.sends()).isEqualTo(4);

    window.onSaved(6 * SLOW, 4 * SLOW, 2 * SLOW, 4, 100);
    assertThat(window.sends()).isEqualTo(2);
  }

  @Test
  void aWindowWithRoomStaysAsItIsUnderAStandingDelay() {
    window.onSaved(SLOW, 0, SLOW, 8, 0);
    window.onSaved(2 * SLOW, SLOW, SLOW, 3, 0);
    assertThat(window.sends()).isEqualTo(4);
  }

  @Test
  void aNarrowWindowLetsOutOneFullFrameAtATime() {
    window.onSaved(SLOW, 0, SLOW, 1, 10);
    assertThat(window.sendsWithAFrame(0)).isEqualTo(16);
    assertThat(window.sendsWithAFrame(1)).isOne();
  }

  @Test
  void aProbeGoesAlone() {
    window.restart();
    assertThat(window.sendsWithAFrame(0)).isOne();
  }

  private int afterProbe(long queuedNanos, int waiting) {
    window.restart();
    window.onSaved(SLOW, 0, queuedNanos, 1, waiting);
    return window.sends();
  }
}
