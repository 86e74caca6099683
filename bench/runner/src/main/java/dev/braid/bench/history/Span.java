package dev.braid.bench.history;

/** From {@code start} up to but not including {@code end}: of positions, or of time. */
public record Span(long start, long end) {
  public static final Span EVERY_POSITION = new Span(0, Positions.END);

  public static Span ofKey(String key) {
    long start = Positions.startOf(key);
    return new Span(start, start + Positions.KEY_WIDTH);
  }

  public long middle() {
    return start + (end - start) / 2;
  }

  public boolean contains(long point) {
    return start <= point && point < end;
  }

  public boolean overlaps(Span other) {
    return start < other.end && other.start < end;
  }

  public long overlap(long from, long until) {
    return Math.max(0, Math.min(end, until) - Math.max(start, from));
  }

  public String hex() {
    return "[" + Long.toHexString(start) + "," + Long.toHexString(end) + ")";
  }
}
