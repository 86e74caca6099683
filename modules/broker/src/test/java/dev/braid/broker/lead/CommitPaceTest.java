package dev.braid.broker.lead;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitPaceTest {
  private static final long USUAL = 4 * MILLISECOND;

  @ParameterizedTest(name = "{0} messages of {1} bytes a second: {2} ms")
  @CsvSource({"5000, 300, 4", "15000, 300, 4", "40000, 300, 8", "600000, 150, 4"})
  void aSteadyLoadSettlesOnOnePaceWhateverCameBefore(long rate, long bytes, long millis) {
    for (int before : new int[] {10, 10_000}) {
      int items = before;
      long nanos = 0;
      for (int entry = 0; entry < 100; entry++) {
        nanos = CommitPace.nanos(USUAL, items, bytes * rate * USUAL / SECOND);
        items = (int) (rate * nanos / SECOND);
      }
      assertThat(nanos).isEqualTo(millis * MILLISECOND);
    }
  }

  @Test
  void moreCallersThatAwaitEachAnswerNeverGetLessDone() {
    for (int callers = 1; callers < 1_000; callers++) {
      assertThat(CommitPace.nanos(USUAL, callers + 1, 0) / (callers + 1))
          .isLessThanOrEqualTo(CommitPace.nanos(USUAL, callers, 0) / callers);
    }
  }
}
