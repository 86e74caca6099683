package dev.braid.broker.lane;

import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.ParkedSubKey;
import java.util.List;

/**
 * A dead letter's ID is a producer and a number. After a rollback, two lanes or two histories of
 * one may give a number to different messages. Their letters have different producers, so that the
 * dead-letter topic takes neither for a second copy.
 */
public final class LetterIds {
  /** The bits of a producer that depend on the letter's stamp. */
  private static final long STAMP_BITS = 0xFFFF_FFFFL << 31;

  /** An odd number in those bits. */
  private static final long STRIDE = 0x9E37_79B1L << 31;

  private LetterIds() {}

  public static long producerOf(ParkedSubKey parked, long stamp) {
    return parked.id() ^ (stamp & STAMP_BITS);
  }

  /** A letter's stamp, from its message's. A leader gives that to all its lanes. */
  public static long stampOf(long lane, long historyStamp) {
    return flip(historyStamp, (lane * STRIDE) & STAMP_BITS);
  }

  private static long flip(long stamp, long bits) {
    return stamp == HistoryStamp.UNKNOWN ? stamp : stamp ^ bits;
  }

  /** How many letters two rows with one ID had before they parted. */
  static long sharedBy(ParkedSubKey one, ParkedSubKey other) {
    long most = Math.min(one.letters(), other.letters());
    long shared = 0;
    while (shared < most
        && HistoryStamps.at(one.history(), shared) == HistoryStamps.at(other.history(), shared)) {
      shared =
          Math.min(
              HistoryStamps.endOfRowAt(one.history(), shared),
              HistoryStamps.endOfRowAt(other.history(), shared));
    }
    return Math.min(shared, most);
  }

  /** Under another ID. Its stamps change in the same bits, so its letters keep their producers. */
  static ParkedSubKey renamed(ParkedSubKey parked) {
    long bits = (parked.id() ^ (parked.id() + STRIDE)) & STAMP_BITS;
    List<HistoryStamp> history =
        parked.history().stream()
            .map(it -> new HistoryStamp(it.offset(), flip(it.stamp(), bits)))
            .toList();
    return new ParkedSubKey(
        parked.id() ^ bits,
        parked.subKey(),
        parked.state(),
        parked.offset(),
        parked.letters(),
        parked.replayed(),
        parked.error(),
        history,
        parked.releasedMillis());
  }
}
