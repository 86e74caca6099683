package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneMapTest {
  @ParameterizedTest(name = "{0} starting lanes, and {1} keys split 16 ways")
  @CsvSource({"1, 0", "1, 1", "3, 0", "40, 10", "2000, 0", "2000, 3", "2000, 300"})
  void bothEndsOfEveryLaneLeadToItHoweverUnevenTheyAre(int startingLanes, int splitKeys) {
    TreeSet<Long> cuts = new TreeSet<>(List.of(Position.END));
    for (int lane = 0; lane < startingLanes; lane++) {
      cuts.add(Range.ALL.part(lane, startingLanes).start());
    }
    for (int i = 0; i < 16 * splitKeys; i++) {
      cuts.add(Position.keyRange(Position.of("key-" + i / 16, "")).part(i % 16, 16).start());
    }
    List<Routes.ToLane> lanes = new ArrayList<>();
    for (long start : cuts.headSet(Position.END)) {
      lanes.add(new Routes.ToLane(lanes.size(), 0, new Range(start, cuts.higher(start))));
    }
    LaneMap map = LaneMap.of(lanes).orElseThrow();

    for (Routes.ToLane lane : lanes) {
      assertThat(map.laneOf(lane.range().start())).isEqualTo(lane.lane());
      assertThat(map.laneOf(lane.range().end() - 1)).isEqualTo(lane.lane());
    }
  }
}
