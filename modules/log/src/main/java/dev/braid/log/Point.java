package dev.braid.log;

/** An entry's place in a log. Of two logs, the one that ends at the greater point is ahead. */
public record Point(int term, long index) implements Comparable<Point> {
  public static final Point START = new Point(0, 0);

  public boolean isBehind(Point other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Point other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }
}
