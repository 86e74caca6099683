package dev.braid.broker.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage.Load;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChildPlacementTest {
  @Test
  void aLogThatAloneHasShedItsLanesGetsNoChild() {
    assertThat(ChildPlacement.loadsOfUsable(logsOfWhichShed(1))).hasSize(29).doesNotContainKey(1);
  }

  @Test
  void afterAColdStartInWhichMostLogsShedAllGetChildren() {
    assertThat(ChildPlacement.loadsOfUsable(logsOfWhichShed(24))).hasSize(30);
  }

  @Test
  void mostLogsStayUsableHoweverManyHaveShed() {
    assertThat(ChildPlacement.loadsOfUsable(logsOfWhichShed(14))).hasSize(24);
  }

  private static List<Load> logsOfWhichShed(int count) {
    return IntStream.rangeClosed(1, 30)
        .mapToObj(
            log -> log <= count ? new Load(log, 2_000, 2_500, 1) : new Load(log, 6_000, 32_000, 1))
        .toList();
  }
}
