package dev.braid.log.raft;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogSettings;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpTest {
  private static final long AWAY = 10 * SECOND;

  @ParameterizedTest(name = "an entry of {0} KB every {1} ms")
  @CsvSource({"4, 4", "80, 8", "100, 1", "1000, 5"})
  void itIsShorterThanTheAbsenceAndLittleFasterThanItMustBe(int entryKilobytes, int gapMillis) {
    List<byte[]> batch =
        Collections.nCopies(1_000 / entryKilobytes, new byte[1_000 * entryKilobytes]);
    CatchUp pace = new CatchUp();
    long gap = gapMillis * MILLISECOND;
    long now = AWAY;
    long sent = 0;
    for (; sent < now / gap && now < 3 * AWAY; sent += batch.size()) {
      now +=
          MILLISECOND
              + pace.pauseNanos(batch, now / gap, now, LogSettings.DEFAULT.paceBytesPerSecond());
    }

    assertThat(now - AWAY).isLessThan(AWAY);
    double megabytesPerSecond = sent * entryKilobytes / 1e3 * SECOND / (now - AWAY);
    assertThat(megabytesPerSecond).isLessThan(2.0 * entryKilobytes / gapMillis + 50);
  }
}
