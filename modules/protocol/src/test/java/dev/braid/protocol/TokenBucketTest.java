package dev.braid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
  private final TokenBucket bucket = new TokenBucket(100, 3);

  @Test
  void itStartsFullAndRefillsAtItsRate() {
    assertThat(drain(0)).isEqualTo(3);
    assertThat(drain(99)).isZero();
    assertThat(drain(250)).isEqualTo(2);
    assertThat(drain(300)).isEqualTo(1);
  }

  @Test
  void partsOfTokensAddUp() {
    drain(0);
    bucket.earn(0.5);
    assertThat(drain(0)).isZero();
    bucket.earn(0.5);
    assertThat(drain(0)).isEqualTo(1);
  }

  @Test
  void neitherTimeNorEarningsOverfillIt() {
    drain(0);
    bucket.earn(1_000);
    assertThat(drain(0)).isEqualTo(3);
    assertThat(drain(1_000_000)).isEqualTo(3);
  }

  private int drain(long now) {
    int taken = 0;
    while (bucket.take(now)) {
      taken++;
    }
    return taken;
  }
}
