package dev.braid.log;

/** An entry's term and index, ordered as in Raft's test of which log is more up to date. */
public record EntryId(int term, long index) implements Comparable<EntryId> {
  public static final EntryId START = new EntryId(0, 0);

  public boolean isBehind(EntryId other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(EntryId other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }
}
