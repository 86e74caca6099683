package dev.braid.client.core.producer;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrequentKeysTest {
  private static final long SALE = 1;
  private static final long LARGE_MERCHANT = 2;

  private final FrequentKeys keys = new FrequentKeys();

  @Test
  void aSaleIsFrequentAmongManyOtherSplitKeysAndTheyAreNot() {
    for (int step = 0; step < 1_000; step++) {
      long now = SECOND + step * 8 * MILLISECOND;
      assertThat(keys.onSend(SALE, now) || step < 10).isTrue();
      assertThat(keys.onSend(100 + step % 50, now)).isFalse();
      assertThat(step % 25 == 0 && keys.onSend(LARGE_MERCHANT, now)).isFalse();
    }
  }
}
