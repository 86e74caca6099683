package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryStampsTest {
  @Test
  void aLaneKeepsOnlyItsLatestLeadersAndContradictsNoEarlierOne() {
    List<HistoryStamp> rows = List.of();
    for (int offset = 0; offset < 1_000; offset++) {
      rows = HistoryStamps.with(rows, offset, 1 + offset / 2);
    }

    assertThat(rows).hasSize(HistoryStamps.MOST_ROWS);
    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(0, 1))).isFalse();
    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(999, 500))).isFalse();
    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(998, 499))).isTrue();
    assertThat(HistoryStamps.lack(rows, 1_000, new HistoryStamp(1_000, 500))).isTrue();
    assertThat(HistoryStamps.around(rows, 996, 998))
        .containsExactly(new HistoryStamp(994, 498), new HistoryStamp(996, 499));
  }
}
