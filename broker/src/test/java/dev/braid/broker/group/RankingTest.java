package dev.braid.broker.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RankingTest {
  /** The simulator cannot find this: its clock stands still within a task. */
  @Test
  void eachFigureIsReadOnceSoThatItMayChangeMeanwhile() {
    List<Integer> items = IntStream.range(0, 100).boxed().toList();
    List<Integer> read = new ArrayList<>();

    List<Integer> ranked =
        Ranking.mostFirst(
            items,
            item -> {
              read.add(item);
              return read.size();
            });

    assertThat(read).isEqualTo(items);
    assertThat(ranked).isEqualTo(items.reversed());
  }
}
