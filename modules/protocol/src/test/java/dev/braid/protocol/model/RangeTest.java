package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class RangeTest {
  private static final long HALF = Position.END / 2;

  @Property
  void partsCoverTheirRangeExactlyOnce(
      @ForAll @LongRange(max = HALF) long start,
      @ForAll @LongRange(min = 64, max = HALF) long width,
      @ForAll @IntRange(min = 1, max = 64) int count) {
    Range whole = new Range(start, start + width);
    assertThat(
            whole.isTiledBy(IntStream.range(0, count).mapToObj(i -> whole.part(i, count)).toList()))
        .isTrue();
  }

  @Test
  void gapsOverlapsAndDisorderAreNoTiling() {
    Range whole = new Range(0, 10);
    assertThat(whole.isTiledBy(List.of(new Range(0, 4), new Range(5, 10)))).isFalse();
    assertThat(whole.isTiledBy(List.of(new Range(0, 6), new Range(5, 10)))).isFalse();
    assertThat(whole.isTiledBy(List.of(new Range(5, 10), new Range(0, 5)))).isFalse();
    assertThat(whole.isTiledBy(List.of(new Range(0, 9)))).isFalse();
    assertThat(whole.isTiledBy(List.of())).isFalse();
  }

  @Test
  void aRangeHoldsItsStartButNotItsEnd() {
    Range range = new Range(4, 8);
    assertThat(IntStream.range(0, 12).filter(range::contains)).containsExactly(4, 5, 6, 7);
    assertThat(range.overlaps(new Range(8, 9))).isFalse();
    assertThat(range.overlaps(new Range(3, 4))).isFalse();
    assertThat(range.overlaps(new Range(7, 9))).isTrue();
    assertThat(range.intersect(new Range(7, 9))).isEqualTo(new Range(7, 8));
  }

  @Test
  void noRangeIsEmptyOrOutOfBounds() {
    assertThatIllegalArgumentException().isThrownBy(() -> new Range(3, 3));
    assertThatIllegalArgumentException().isThrownBy(() -> new Range(-1, 3));
    assertThatIllegalArgumentException().isThrownBy(() -> new Range(0, Position.END + 1));
  }
}
