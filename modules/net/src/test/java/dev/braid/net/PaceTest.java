package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Clock;
import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void aCallerThatAwaitsEachAnswerMeetsNoNap() {
    assertThat(longestNapMicros(Pace.ofNode(), 1_000, 300)).isZero();
  }

  @Test
  void aBusyLoopNapsOutItsTurns() {
    assertThat(longestNapMicros(Pace.ofNode(), 10_000, 20)).isBetween(700L, 1_000L);
    assertThat(longestNapMicros(Pace.ofClients(), 10_000, 20)).isBetween(1_100L, 1_500L);
  }

  @Test
  void aLoadedNodeKeepsItsNapsShort() {
    assertThat(longestNapMicros(Pace.ofNode(), 30_000, 20)).isBetween(1L, 250L);
  }

  /** In the second half of a second of evenly spaced events. */
  private static long longestNapMicros(Pace pace, long perSecond, long microsEach) {
    long gap = Clock.SECOND / perSecond;
    long longest = 0;
    for (long now = 0, next = 0; now < Clock.SECOND; ) {
      pace.beginTurn(now);
      long polledAt = Math.max(now, next);
      for (now = polledAt; next <= polledAt; next += gap) {
        pace.count();
        now += 1_000 * microsEach;
      }
      long nap = pace.endTurn(polledAt, now);
      longest = now < Clock.SECOND / 2 ? 0 : Math.max(longest, nap);
      now += nap;
    }
    return longest / 1_000;
  }
}
