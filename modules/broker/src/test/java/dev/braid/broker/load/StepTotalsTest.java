package dev.braid.broker.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class StepTotalsTest {
  private final StepTotals totals = new StepTotals();

  @Test
  void itAnswersAsAnArrayOfEveryStepWould() {
    Random random = new Random(1);
    long[] plain = new long[20_000];
    for (int step = 1; step < plain.length; step++) {
      int busyInAThousand = new int[] {1_000, 2, 0, 300}[step / 1_500 % 4];
      plain[step] = plain[step - 1] + (random.nextInt(1_000) < busyInAThousand ? 3 : 0);
      totals.mark(step, plain[step]);

      int asked = Math.max(0, step - random.nextInt(Meter.STEPS));
      assertThat(totals.at(asked)).isEqualTo(plain[asked]);
    }
  }

  @Test
  void itHoldsNothingOnceTheTotalHasStoodStill() {
    for (int step = 1; step <= 2_000; step++) {
      totals.mark(step, Math.min(step, 1_000));
    }

    assertThat(totals.capacity()).isZero();
    assertThat(totals.at(2_000)).isEqualTo(1_000);
  }
}
