package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaneRunsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 2_000, 20_000})
  void lanesComeBackAsTheyWere(int count) {
    Random random = new Random(count);
    List<Routes.ToLane> lanes = new ArrayList<>();
    for (Routes.ToLane lane : starting(count)) {
      int children = Math.max(0, random.nextInt(8) - 4);
      for (int i = 0; i < children; i++) {
        lanes.add(
            new Routes.ToLane(random.nextInt(1, 1 << 30), 1 + i, lane.range().part(i, children)));
      }
      if (children == 0) {
        lanes.add(lane);
      }
    }

    assertThat(LaneRuns.of(count, lanes).expand()).isEqualTo(lanes);
  }

  @Test
  void aNewTopicTakesOneRunForEachRoundOfTheLogs() {
    assertThat(LaneRuns.of(2_000, starting(2_000)).runs()).hasSize(7);
  }

  @Test
  void senselessRunsEndTheList() {
    var endless = new LaneRuns.Run(1, 0, Integer.MAX_VALUE, 0);

    assertThat(new LaneRuns(3, List.of(endless, endless)).expand()).hasSize(3);
    assertThat(new LaneRuns(0, List.of(endless)).expand()).isEmpty();
    assertThat(new LaneRuns(Integer.MAX_VALUE, List.of(endless)).expand()).isEmpty();
    assertThat(new LaneRuns(3, List.of(new LaneRuns.Run(1, 0, 0, -5))).expand()).isEmpty();
  }

  private static List<Routes.ToLane> starting(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Routes.ToLane(
                    Ids.of(2L * i + 1, i % 300 + 1), 0, Range.ofStartingLane(i, count)))
        .toList();
  }
}
