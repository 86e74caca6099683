package dev.braid.sim.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leak that was once real, of 280 bytes a sale, planted in the figures of a steady heap. */
class MeasureTest {
  private static final long[] HEAP_KB = {
    2960, 2725, 2843, 2661, 2716, 2935, 2685, 2781, 2668, 2654, 2810, 2667, 2906, 2619, 2660, 2969
  };
  private static final int SALES_PER_PERIOD = 15;

  @ParameterizedTest(name = "{0} bytes a sale, for {1} periods")
  @CsvSource({"0, 24, false", "0, 200, false", "280, 200, true", "20000, 24, true"})
  void growthThatChanceCannotExplainIsCaught(long bytesPerSale, int count, boolean caught) {
    List<Map<Measure, Long>> periods =
        IntStream.range(0, count)
            .mapToObj(
                i -> HEAP_KB[i % HEAP_KB.length] + i * SALES_PER_PERIOD * bytesPerSale / 1_000)
            .map(kb -> Map.of(Measure.HEAP_KB, kb))
            .toList();

    assertThat(Measure.HEAP_KB.growthIn(periods).isPresent()).isEqualTo(caught);
  }
}
