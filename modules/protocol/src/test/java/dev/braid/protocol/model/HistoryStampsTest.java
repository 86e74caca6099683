package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryStampsTest {
  @Test
  void aLaneLacksOnlyWhatItsRowsContradictOrDoNotReach() {
    List<HistoryStamp> rows = List.of();
    for (int offset = 0; offset < 1_000; offset++) {
      rows = HistoryStamps.with(rows, offset, 1 + offset / 2);
    }

    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(0, 2))).isTrue();
    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(0, 1))).isFalse();
    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(999, 500))).isFalse();
    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(998, 499))).isTrue();
    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(1_000, 500))).isTrue();
    assertThat(HistoryStamps.around(rows, 996, 998))
        .containsExactly(new HistoryStamp(994, 498), new HistoryStamp(996, 499));
  }

  @Test
  void aLaneKeepsFewRowsAndYetNeverAgreesWithAnotherHistory() {
    List<HistoryStamp> one = List.of();
    List<HistoryStamp> other = List.of();
    for (int offset = 0; offset < 10_000; offset++) {
      one = HistoryStamps.with(one, offset, 1 + offset);
      other = HistoryStamps.with(other, offset, (offset == 0 ? 1 : 100_000) + offset);

      assertThat(one.size()).isLessThanOrEqualTo(HistoryStamps.MOST_ROWS);
      long recent = Math.max(0, offset - 3_000);
      assertThat(HistoryStamps.at(one, recent)).isEqualTo(1 + recent);
      for (int next = 2; next <= offset; next += 997) {
        HistoryStamp held = HistoryStamps.before(one, next).orElseThrow();
        assertThat(HistoryStamps.contradict(one, held)).isFalse();
        assertThat(HistoryStamps.contradict(other, held)).isTrue();
      }
    }
  }
}
