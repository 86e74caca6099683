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
class WatermarksTest {
  private static final int POSITIONS = 12;
  private static final int NUMBERS = 20;

  @Property(tries = 300)
  void aMergeCoversExactlyWhatEitherSideDid(@ForAll long seed) {
    Random random = new Random(seed);
    long[] highest = new long[POSITIONS];
    Arrays.fill(highest, -1);
    Watermarks marks = draw(random, highest).merge(draw(random, highest));

    assertThat(copy(marks, Range.ALL)).isEqualTo(marks);
    for (int start = 0; start < POSITIONS; start++) {
      for (int end = start + 1; end <= POSITIONS; end++) {
        long last = Arrays.stream(highest, start, end).min().orElseThrow();
        Watermarks exported = copy(marks, new Range(start, end));
        assertThat(exported.covers(last, start, end)).isTrue();
        assertThat(marks.covers(last + 1, start, end)).isFalse();
      }
    }
  }

  @Property(tries = 1_000)
  void oneIncludesAnotherExactlyIfAMergeAddsNothing(@ForAll long seed) {
    Random random = new Random(seed);
    Watermarks one = draw(random, new long[POSITIONS]);
    Watermarks other = draw(random, new long[POSITIONS]);

    assertThat(one.includes(other)).isEqualTo(one.merge(other).equals(one));
    assertThat(one.merge(other).includes(other)).isTrue();
  }

  @Test
  void aProducerThatAwaitsEachAnswerKeepsOneMark() {
    Watermarks marks = stored(0, 0, 1, 0);
    for (int number = 1; number < 1_000; number++) {
      marks = marks.merge(stored(number, number, number + 1, number));
    }
    assertThat(marks.marks()).hasSize(1);
  }

  private static Watermarks draw(Random random, long[] highest) {
    Watermarks marks = null;
    for (int i = random.nextInt(1, 7); i > 0; i--) {
      int start = random.nextInt(POSITIONS);
      int end = random.nextInt(start, POSITIONS) + 1;
      int number = random.nextInt(NUMBERS);
      int floor = random.nextInt(number / 2 + 1);
      for (int at = 0; at < POSITIONS; at++) {
        highest[at] = Math.max(highest[at], start <= at && at < end ? number : floor - 1);
      }
      Watermarks next = stored(floor, start, end, number);
      marks = marks == null ? next : marks.merge(next);
    }
    return marks;
  }

  private static Watermarks stored(long floor, long start, long end, int number) {
    return Watermarks.of(
        new Batch.Numbered(1, 7, floor, -1, 9),
        start,
        new Watermarks.Mark(start, end, number, ~number),
        0,
        SpareNames.FORMAT);
  }

  private static Watermarks copy(Watermarks marks, Range range) {
    ByteWriter out = new ByteWriter();
    marks.write(out, range, 5);
    return Watermarks.read(new ByteReader(out.finish()), 5);
  }
}
