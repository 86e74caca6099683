package dev.braid.broker.lead;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Divides a range into pieces of about equal load, given a sample of its positions.
 *
 * <p>It cuts between keys, unless one key alone is too much. Such a key is set apart from its
 * neighbours and cut evenly, since sub-keys are hashed; and a sub-key that alone is too much, which
 * no cut can help, is set apart in turn.
 */
public final class Cuts {
  /** A piece may be this much heavier than an equal share before it is cut again. */
  private static final double TOLERANCE = 1.2;

  /** Fewer sightings of a position than this may be chance. */
  private static final int SIGHTINGS = 8;

  /** Part of a range, and the share of the sample that it is expected to carry. */
  public record Piece(Range range, double share) {
    /** Cut at both ends of each of these ranges, with its share divided by width. */
    public List<Piece> around(List<Range> apart) {
      long[] bounds =
          Stream.concat(Stream.of(range), apart.stream())
              .flatMapToLong(it -> LongStream.of(it.start(), it.end()))
              .map(bound -> Math.clamp(bound, range.start(), range.end()))
              .sorted()
              .distinct()
              .toArray();
      return IntStream.range(1, bounds.length)
          .mapToObj(i -> new Range(bounds[i - 1], bounds[i]))
          .map(part -> new Piece(part, share * part.width() / range.width()))
          .toList();
    }
  }

  private final Range whole;
  private final long[] sample;
  private final double fairCount;
  private final TreeSet<Long> cuts = new TreeSet<>();

  private Cuts(Range whole, long[] positions, int ways) {
    this.whole = whole;
    // Boxed: the sort for primitives is seldom run, so a sale's first cut would wait on its
    // compiling.
    this.sample =
        Arrays.stream(positions)
            .filter(whole::contains)
            .boxed()
            .sorted()
            .mapToLong(it -> it)
            .toArray();
    this.fairCount = (double) sample.length / ways;
  }

  /**
   * In range order. There may be a few more than {@code ways}, or only one if nothing can be
   * divided.
   */
  public static List<Piece> of(Range whole, long[] positions, int ways, Collection<Long> alsoAt) {
    Cuts cuts = new Cuts(whole, positions, ways);
    cuts.cutBetweenKeys();
    cuts.cuts.addAll(alsoAt);
    return cuts.pieces();
  }

  /**
   * Cut only around the key that has most of the sample's positions in the range, if one has. The
   * shares are of the whole sample.
   */
  public static Optional<List<Piece>> aroundMajority(Range whole, long[] positions) {
    Cuts cuts = new Cuts(whole, positions, 1);
    int count = cuts.sample.length;
    if (count < 2 * SIGHTINGS) {
      return Optional.empty();
    }
    Range key = Position.keyRange(cuts.sample[count / 2]); // A majority covers the median.
    if (2 * (cuts.indexOf(key.end()) - cuts.indexOf(key.start())) <= count) {
      return Optional.empty();
    }
    cuts.cuts.addAll(List.of(key.start(), key.end()));
    return Optional.of(
        cuts.pieces().stream()
            .map(it -> new Piece(it.range, it.share * count / positions.length))
            .toList());
  }

  /** Equal parts of the range, for when there is no sample. */
  public static List<Piece> evenly(Range whole, int ways) {
    int count = (int) Math.min(ways, whole.width());
    return IntStream.range(0, count)
        .mapToObj(i -> new Piece(whole.part(i, count), 1.0 / count))
        .toList();
  }

  /**
   * For messages that are yet to come. Their sub-keys will be others, so the parts of one key share
   * its load by their widths, however the sample happened to fall.
   */
  public static List<Piece> levelled(List<Piece> pieces) {
    return pieces.stream().map(piece -> isPartOfKey(piece) ? level(piece, pieces) : piece).toList();
  }

  private static Piece level(Piece piece, List<Piece> all) {
    Range key = Position.keyRange(piece.range.start());
    List<Piece> parts =
        all.stream().filter(other -> isPartOfKey(other) && other.range.overlaps(key)).toList();
    double share = parts.stream().mapToDouble(Piece::share).sum();
    long width = parts.stream().mapToLong(part -> part.range.width()).sum();
    return new Piece(piece.range, share * piece.range.width() / width);
  }

  private static boolean isPartOfKey(Piece piece) {
    return piece.range.isWithinOneKey() && piece.range.width() > 1;
  }

  private void cutBetweenKeys() {
    int sinceCut = 0;
    for (int from = 0, to; from < sample.length; from = to) {
      Range key = Position.keyRange(sample[from]).intersect(whole);
      to = indexOf(key.end());
      if (to - from > TOLERANCE * fairCount) {
        cutKey(key, from, to);
        sinceCut = 0;
      } else if (sinceCut > 0 && sinceCut + (to - from) / 2.0 > fairCount) {
        cuts.add(key.start());
        sinceCut = to - from;
      } else {
        sinceCut += to - from;
      }
    }
  }

  private void cutKey(Range key, int from, int to) {
    int spread = to - from;
    for (int first = from, next; first < to; first = next) {
      next = indexOf(sample[first] + 1);
      if (next - first >= SIGHTINGS && next - first > TOLERANCE * fairCount) {
        cuts.add(sample[first]);
        cuts.add(sample[first] + 1);
        spread -= next - first;
      }
    }
    evenly(key, (int) Math.max(1, Math.round(spread / fairCount)))
        .forEach(piece -> cuts.add(piece.range().start()));
    cuts.add(key.end());
  }

  private List<Piece> pieces() {
    cuts.add(whole.end());
    List<Piece> pieces = new ArrayList<>();
    long start = whole.start();
    for (long end : cuts.subSet(whole.start(), false, whole.end(), true)) {
      pieces.add(
          new Piece(
              new Range(start, end),
              (double) (indexOf(end) - indexOf(start)) / Math.max(1, sample.length)));
      start = end;
    }
    return pieces;
  }

  /** Of the first sample at or above a position. */
  private int indexOf(long position) {
    int low = 0;
    for (int high = sample.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (sample[middle] < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
