package dev.braid.broker.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class CutsTest {
  private static final Range HOT = Range.ofKey("hot");
  private static final long RUNAWAY = Position.of("hot", "runaway");

  @Test
  void aCrowdIsCutBetweenKeysIntoEqualParts() {
    List<Cuts.Piece> pieces = cut(8, i -> Position.of("merchant" + i % 128, "order" + i));

    assertThat(pieces).hasSize(8).allMatch(piece -> piece.share() == 1.0 / 8);
    assertThat(pieces).allMatch(it -> Position.keyStart(it.range().start()) == it.range().start());
  }

  @Test
  void aHotKeyIsSetApartAndCutEvenly() {
    List<Range> ranges =
        ranges(cut(8, i -> Position.of(i % 32 == 0 ? "merchant" + i : "hot", "order" + i)));

    assertThat(ranges.subList(1, 9))
        .isEqualTo(IntStream.range(0, 8).mapToObj(i -> HOT.part(i, 8)).toList());
    assertThat(ranges).hasSize(10);
  }

  @Test
  void aRunawaySubKeyIsSetApartFromTheRestOfItsKey() {
    List<Range> ranges = ranges(cut(8, i -> i % 32 == 0 ? Position.of("hot", "o" + i) : RUNAWAY));

    assertThat(ranges).hasSize(5).contains(new Range(RUNAWAY, RUNAWAY + 1));
  }

  @Test
  void partsOfAHotKeyThatTheSampleMissedAreExpectedToBeAsHotAsTheRest() {
    List<Cuts.Piece> pieces = cut(16, i -> Position.of("hot", "order" + i % 16));

    assertThat(pieces.subList(1, 17)).anyMatch(piece -> piece.share() == 0);
    assertThat(Cuts.levelled(pieces).subList(1, 17)).allMatch(piece -> piece.share() == 1.0 / 16);
  }

  @Test
  void onePositionCannotBeCut() {
    Range one = new Range(RUNAWAY, RUNAWAY + 1);

    assertThat(Cuts.of(one, sample(_ -> RUNAWAY), 8, List.of()))
        .containsExactly(new Cuts.Piece(one, 1));
  }

  @Test
  void aFewSightingsOfOnePositionMayBeChance() {
    long[] few = {RUNAWAY, RUNAWAY, RUNAWAY};

    assertThat(ranges(Cuts.of(HOT, few, 2, List.of())))
        .containsExactly(HOT.part(0, 2), HOT.part(1, 2));
  }

  @Test
  void withNothingSampledInTheRangeItIsCutOnlyWhereAsked() {
    Range range = new Range(10, 20);

    assertThat(ranges(Cuts.of(range, new long[] {9, 20}, 4, List.of(5L, 10L, 15L, 20L, 25L))))
        .containsExactly(new Range(10, 15), new Range(15, 20));
  }

  @Property
  void piecesCoverTheRangeAndShareOutTheSample(
      @ForAll("wholes") Range whole,
      @ForAll("samples") long[] sample,
      @ForAll @IntRange(min = 2, max = 256) int ways) {
    List<Cuts.Piece> pieces = Cuts.of(whole, sample, ways, List.of());
    double inRange = Math.max(1, count(whole, sample));

    assertThat(whole.isTiledBy(ranges(pieces))).isTrue();
    for (Cuts.Piece piece : pieces) {
      assertThat(piece.share()).isCloseTo(count(piece.range(), sample) / inRange, within(1e-9));
    }
  }

  @Property
  void aKeyIsCutOnlyIfItIsMoreThanAFairShare(
      @ForAll("samples") long[] sample, @ForAll @IntRange(min = 2, max = 32) int ways) {
    for (Range range : ranges(Cuts.of(Range.ALL, sample, ways, List.of()))) {
      Range key = Position.keyRange(range.start());
      if (range.start() != key.start()) {
        assertThat(count(key, sample) * ways).isGreaterThan(sample.length);
      }
    }
  }

  @Property
  void noPieceOfSeveralKeysIsTwiceAFairShare(
      @ForAll("samples") long[] sample, @ForAll @IntRange(min = 2, max = 32) int ways) {
    assertThat(Cuts.of(Range.ALL, sample, ways, List.of()))
        .allMatch(piece -> piece.range().isWithinOneKey() || piece.share() < 2.0 / ways);
  }

  @Property
  void evenPartsAreNeverEmpty(
      @ForAll @LongRange(min = 1, max = 100) long width,
      @ForAll @IntRange(min = 1, max = 64) int ways) {
    Range whole = new Range(7, 7 + width);
    List<Range> parts = ranges(Cuts.evenly(whole, ways));

    assertThat(parts).hasSize((int) Math.min(width, ways));
    assertThat(whole.isTiledBy(parts)).isTrue();
  }

  @Provide
  Arbitrary<long[]> samples() {
    return positions().array(long[].class).ofMaxSize(512);
  }

  @Provide
  Arbitrary<Range> wholes() {
    return Combinators.combine(positions(), positions())
        .as((a, b) -> new Range(Math.min(a, b), Math.max(a, b) + 1));
  }

  /** Hot keys, runaway sub-keys and a crowd. */
  private static Arbitrary<Long> positions() {
    Arbitrary<Integer> skewed =
        Arbitraries.oneOf(Arbitraries.of(0, 0, 1), Arbitraries.integers().between(0, 500));
    return Combinators.combine(skewed, skewed).as((key, sub) -> Position.of("k" + key, "s" + sub));
  }

  private static List<Cuts.Piece> cut(int ways, IntToLongFunction position) {
    return Cuts.of(Range.ALL, sample(position), ways, List.of());
  }

  private static long[] sample(IntToLongFunction position) {
    return IntStream.range(0, 512).mapToLong(position).toArray();
  }

  private static long count(Range range, long[] sample) {
    return Arrays.stream(sample).filter(range::contains).count();
  }

  private static List<Range> ranges(List<Cuts.Piece> pieces) {
    return pieces.stream().map(Cuts.Piece::range).toList();
  }
}
