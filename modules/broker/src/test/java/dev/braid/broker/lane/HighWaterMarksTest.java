package dev.braid.broker.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Range;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Compares the marks with an array that holds the highest number at each position. */
class HighWaterMarksTest {
  private static final int POSITIONS = 12;
  private static final int NUMBERS = 20;

  @Property(tries = 300)
  void aMergeCoversExactlyWhatEitherSideDid(@ForAll long seed) {
    Random random = new Random(seed);
    long[] highest = new long[POSITIONS];
    Arrays.fill(highest, -1);
    HighWaterMarks marks = draw(random, highest).merge(draw(random, highest));

    assertThat(copy(marks, Range.ALL)).isEqualTo(marks);
    for (int start = 0; start < POSITIONS; start++) {
      for (int end = start + 1; end <= POSITIONS; end++) {
        long last = Arrays.stream(highest, start, end).min().orElseThrow();
        HighWaterMarks exported = copy(marks, new Range(start, end));
        assertThat(exported.covers(last, start, end)).isTrue();
        assertThat(marks.covers(last + 1, start, end)).isFalse();
      }
    }
  }

  @Test
  void aProducerThatAwaitsEachAnswerKeepsOneMark() {
    HighWaterMarks marks = stored(0, 0, 1, 0);
    for (int number = 1; number < 1_000; number++) {
      marks = marks.merge(stored(number, number, number + 1, number));
    }
    assertThat(marks.marks()).hasSize(1);
  }

  private static HighWaterMarks draw(Random random, long[] highest) {
    HighWaterMarks marks = null;
    for (int i = random.nextInt(1, 7); i > 0; i--) {
      int start = random.nextInt(POSITIONS);
      int end = random.nextInt(start, POSITIONS) + 1;
      int number = random.nextInt(NUMBERS);
      int floor = random.nextInt(number / 2 + 1);
      for (int at = 0; at < POSITIONS; at++) {
        highest[at] = Math.max(highest[at], start <= at && at < end ? number : floor - 1);
      }
      HighWaterMarks next = stored(floor, start, end, number);
      marks = marks == null ? next : marks.merge(next);
    }
    return marks;
  }

  private static HighWaterMarks stored(long floor, long start, long end, int number) {
    return HighWaterMarks.of(floor, new HighWaterMarks.Mark(start, end, number, ~number), 9);
  }

  private static HighWaterMarks copy(HighWaterMarks marks, Range range) {
    ByteWriter out = new ByteWriter();
    marks.write(out, range, 5);
    return HighWaterMarks.read(new ByteReader(out.finish()), 5);
  }
}
