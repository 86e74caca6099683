package dev.braid.broker.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SeriesTest {
  private final Series series = new Series();

  @Test
  void theBurstThatFollowsAStallIsLeftOut() {
    count(500, 20);
    count(20, 0);

    assertThat(count(1, 20 * 20)).isLessThan(100);
  }

  /** No one key need take over: a whole lane may get busy again. */
  @Test
  void aLoadThatHasFallenDoesNotHideTheNextRise() {
    count(500, 20);
    count(300, 2);

    assertThat(count(10, 100)).isGreaterThan(900);
  }

  /** Returns how much of it was counted. */
  private long count(int steps, int each) {
    long before = series.total;
    for (int i = 0; i < steps; i++) {
      series.total += each;
      series.endStep(0);
    }
    return series.total - before;
  }
}
