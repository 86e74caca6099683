package dev.braid.broker.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a directory from another that has the same cluster ID and versions. A cluster that is
 * restored from a backup uses its versions again, but each term of the controller begins with a
 * random number.
 */
public final class History {
  /** A version, and the random number of the term in which it was made; 0 if that had none. */
  public record Point(long version, long nonce) {
    public static final Point START = new Point(0, 0);
  }

  private static final int MOST_TERMS = 1_024;

  private final TreeMap<Long, Long> nonces = new TreeMap<>();

  void onTermBegun(long version, long nonce) {
    nonces.put(version, nonce);
    if (nonces.size() > MOST_TERMS) {
      nonces.pollFirstEntry();
    }
  }

  Point at(long version) {
    Map.Entry<Long, Long> term = nonces.floorEntry(version);
    return new Point(version, term == null ? 0 : term.getValue());
  }

  /**
   * Whether it is of a term that this one lacks: a later term, or one of another history. Versions
   * that an earlier release made have no term, and differ from any that has one.
   */
  public boolean lacks(Point point) {
    return remembers(point.version) && at(point.version).nonce != point.nonce;
  }

  /** False if its term may have been dropped, to make room. */
  boolean remembers(long version) {
    return nonces.size() < MOST_TERMS || version >= nonces.firstKey();
  }

  public boolean hasTermAfter(long version) {
    return nonces.higherKey(version) != null;
  }

  /** The first version of each, oldest first. */
  public List<Point> terms() {
    return nonces.entrySet().stream().map(it -> new Point(it.getKey(), it.getValue())).toList();
  }

  void restore(List<Point> terms) {
    nonces.clear();
    terms.forEach(term -> nonces.put(term.version, term.nonce));
  }
}
