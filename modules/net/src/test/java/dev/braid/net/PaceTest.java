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

  @Test
  void onlyAGatewayStopsNappingAmongLargeWrites() {
    assertThat(napAfterWrites(Pace.ofGateway(), 10_000)).isZero();
    assertThat(napAfterWrites(Pace.ofGateway(), 300)).isPositive();
    assertThat(napAfterWrites(Pace.ofClients(), 10_000)).isPositive();
  }

  @Test
  void aLoopStaysLoadedThroughALullAndWhileItIsHelped() {
    Pace pace = Pace.ofNode();
    StringBuilder loaded = new StringBuilder();
    long now = 0;
    for (char workedMillis : "4444448888881444444422222".toCharArray()) {
      now += 10 * Clock.MILLISECOND;
      pace.endTurn(now - (workedMillis - '0') * Clock.MILLISECOND, now);
      loaded.append(pace.isLoaded() ? 'L' : '-');
    }
    assertThat(loaded).matches("-{6,9}L{12,16}-+");
  }

  private static long napAfterWrites(Pace pace, int bytes) {
    long now = 10 * Clock.MILLISECOND;
    for (int i = 0; i < 100; i++) {
      pace.countWrite(bytes);
    }
    pace.beginTurn(now);
    return pace.endTurn(now, now);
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
