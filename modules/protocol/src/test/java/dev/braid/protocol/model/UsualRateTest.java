package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Clock;
import org.junit.jupiter.api.Test;

class UsualRateTest {
  private static UsualRate after(UsualRate past, double rate, int seconds) {
    UsualRate usual = past;
    for (int i = 0; i < 4 * seconds; i++) {
      usual = usual.after(rate, Clock.SECOND / 4);
    }
    return usual;
  }

  @Test
  void aKeyWithNoPastIsJudgedAgainstTheFloor() {
    assertThat(after(UsualRate.UNKNOWN, 10, 1).isSurging()).isFalse();
    assertThat(after(UsualRate.UNKNOWN, 5_000, 1).isSurging()).isTrue();
  }

  @Test
  void aLargeKeyThatIsSteadyIsNoSurge() {
    assertThat(after(UsualRate.UNKNOWN, 50_000, 4).isSurging()).isFalse();
  }

  @Test
  void theTimeBeforeItsFirstMessageIsNoPast() {
    UsualRate idle = after(UsualRate.UNKNOWN, 0, 3_600);
    assertThat(after(idle, 5_000, 4).isSurging()).isFalse();
  }

  @Test
  void aSaleSurgesForHalfAnHourAndEndsAtOnce() {
    UsualRate inSale = after(after(UsualRate.UNKNOWN, 400, 3_600), 250_000, 1_800);
    assertThat(inSale.isSurging()).isTrue();
    assertThat(after(inSale, 400, 1).isSurging()).isFalse();
  }

  @Test
  void growthThatLastsBecomesUsual() {
    UsualRate before = after(UsualRate.UNKNOWN, 400, 3_600);
    assertThat(after(before, 4_000, 60).isSurging()).isTrue();
    assertThat(after(before, 4_000, 1_800).isSurging()).isFalse();
  }
}
