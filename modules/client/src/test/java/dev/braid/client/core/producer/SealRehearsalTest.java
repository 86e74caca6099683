package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class SealRehearsalTest {
  /**
   * It checks that itself. In a client, nothing else would notice if it stopped part of the way.
   */
  @Test
  void everySendReachesAChild() {
    assertThatNoException().isThrownBy(SealRehearsal::play);
  }
}
