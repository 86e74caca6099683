package dev.braid.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Range;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class OffsetsTest {
  private static final int POSITIONS = 12;
  private static final int OFFSETS = 8;

  @Property
  void itAgreesWithATableOfEveryPosition(@ForAll long seed) {
    Random random = new Random(seed);
    Offsets raised = new Offsets();
    long[] table = new long[POSITIONS];
    for (int i = random.nextInt(10); i > 0; i--) {
      Range range = range(random);
      long offset = random.nextInt(OFFSETS);
      raised.raise(7, range, offset);
      Arrays.setAll(table, it -> range.contains(it) ? Math.max(table[it], offset) : table[it]);
    }
    Offsets offsets = Offsets.of(raised.rows());
    Span span = new Span(7, range(random), random.nextInt(OFFSETS), random.nextInt(OFFSETS));
    long steps = 0;
    for (int position = 0; position < POSITIONS; position++) {
      assertThat(offsets.at(7, position)).isEqualTo(table[position]);
      assertThat(offsets.at(8, position)).isZero();
      steps +=
          table[position] > 0 && (position == 0 || table[position - 1] != table[position]) ? 1 : 0;
      for (int offset = 0; offset < OFFSETS; offset++) {
        int inSpan = span.contains(position, offset) ? 1 : 0;
        boolean passed = offset < table[position];
        assertThat(count(offsets.passed(List.of(span)), position, offset))
            .isEqualTo(passed ? inSpan : 0);
        assertThat(count(offsets.ahead(List.of(span)), position, offset))
            .isEqualTo(passed ? 0 : inSpan);
      }
    }
    assertThat(offsets.rows()).hasSize((int) steps);
  }

  private static long count(List<Span> spans, long position, long offset) {
    return spans.stream().filter(it -> it.contains(position, offset)).count();
  }

  private static Range range(Random random) {
    int start = random.nextInt(POSITIONS);
    return new Range(start, random.nextInt(start + 1, POSITIONS + 1));
  }
}
