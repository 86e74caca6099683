package dev.braid.broker.intake;

import dev.braid.broker.lane.Append;
import dev.braid.protocol.wire.Numbering;
import org.agrona.collections.LongHashSet;

/**
 * The last append that a leader has queued of each named producer's round. The log knows only that
 * the number ahead has been passed, which may have been by another message.
 */
final class RoundEnds {
  /** It remembers at least so many. To forget one only makes its producer send again. */
  private static final int MOST_RECENT = 1 << 14;

  private LongHashSet recent = new LongHashSet();
  private LongHashSet older = new LongHashSet();

  /** False if the append ahead was lost or refused, and so may be in conflict. */
  boolean extendBy(Append append) {
    long ahead = keyOf(append, append.sequence - 1);
    if (!recent.remove(ahead)
        && !older.remove(ahead)
        && append.numbering.after() != Numbering.NONE) {
      return false;
    } else if (recent.size() >= MOST_RECENT) {
      older = recent;
      recent = new LongHashSet();
    }
    recent.add(keyOf(append, append.sequence));
    return true;
  }

  private static long keyOf(Append append, long sequence) {
    return (QueuedNumbers.laneKey(append) + append.round) * QueuedNumbers.SPREAD + sequence;
  }
}
