package dev.braid.broker.seal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StrainTest {
  private final Strain strain = new Strain();

  @Test
  void aNewLeaderThatIsCatchingUpShedsNothing() {
    beLate(16);
    assertThat(strain.isStrained()).isFalse();
  }

  @Test
  void oneThatNeverCatchesUpDoes() {
    beLate(24);
    assertThat(strain.isStrained()).isTrue();
  }

  private void beLate(int beats) {
    for (int i = 0; i < beats; i++) {
      strain.onBeat(1_000, 1_000, true);
    }
  }
}
