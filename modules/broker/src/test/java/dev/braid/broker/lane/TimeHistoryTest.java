package dev.braid.broker.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Era;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimeHistoryTest {
  private static final long NOW = 1_800_000_000_000L;

  @Test
  void itIsNeverLateAndStaysSmallHoweverTheClocksJump() {
    Random random = new Random(1);
    TimeHistory history = new TimeHistory(List.of());
    List<LogClock> entries = new ArrayList<>();
    LogClock clock = LogClock.ZERO;
    long skew = 0;
    for (int i = 0; i < 20_000; i++) {
      skew = random.nextInt(100) == 0 ? random.nextInt() >> random.nextInt(32) : skew;
      long uptime = clock.uptimeMillis() + random.nextInt(1 << random.nextInt(24));
      clock = clock.advance(NOW + uptime + skew, uptime);
      history.onEntry(clock);
      entries.add(clock);
    }

    assertThat(history.spans()).hasSizeLessThanOrEqualTo(16);
    assertThat(entries).allMatch(it -> history.millisAt(it.uptimeMillis()) <= it.timeMillis());
  }

  @Test
  void manyOldOutagesDoNotBlurARecentTime() {
    TimeHistory history = new TimeHistory(List.of());
    long lead = NOW;
    for (int day = 1; day <= 100; day++) {
      lead += day < 100 ? 3_600_000 : 5_000;
      history.onEntry(new LogClock(lead + day * 86_400_000L, day * 86_400_000L));
    }
    long uptime = 100 * 86_400_000L + 1_000;
    history.onEntry(new LogClock(lead + uptime, uptime));

    assertThat(history.millisAt(uptime - 500)).isEqualTo(lead + uptime - 500);
  }

  @Test
  void timestampsOfFormatTwoAreBelievedUnlessTheyWentBack() {
    assertThat(TimeHistory.restore(List.of(), new LogClock(NOW, 9_000)).millisAt(8_000))
        .isEqualTo(NOW - 1_000);
    assertThat(
            TimeHistory.restore(List.of(), new LogClock(Era.logMillis(1, NOW), 9_000))
                .millisAt(8_000))
        .isZero();
  }
}
