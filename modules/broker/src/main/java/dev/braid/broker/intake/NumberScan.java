package dev.braid.broker.intake;

import dev.braid.broker.lane.Comparison;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Operation.ReadLane;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Collects one named producer's records from one lane, from its end backwards, in windows that
 * grow. A producer's own appends rise in a lane, but a mirror or a restore may interleave several
 * lanes' records.
 */
final class NumberScan {
  private static final long FIRST_WINDOW = 256;
  private static final long WIDEST_WINDOW = 1 << 16;

  final long lane;
  final Range range;
  private final long producer;
  private final NavigableMap<Long, Long> fingerprints = new TreeMap<>();

  /** The lowest number in the windows that it has finished. */
  private long lowestPassed = Long.MAX_VALUE;

  private long keptUpTo = Long.MAX_VALUE;
  private long lowestSeen = Long.MAX_VALUE;

  // It is reading forwards through the window from start to end.
  private long start = ReadLane.END;
  private long end = ReadLane.END;
  private long offset = ReadLane.END;
  private long nextWindow = FIRST_WINDOW;

  /** Retention has dropped what is before the window. */
  private boolean isCutShort;

  private boolean hasEnded;

  /** The highest that it has read, or null. */
  private PassedNumber highest;

  NumberScan(long lane, Range range, long producer) {
    this.lane = lane;
    this.range = range;
    this.producer = producer;
  }

  boolean mustReadFor(long number, boolean rises) {
    return !hasEnded && (!rises || number <= lowestPassed);
  }

  boolean hasDropped(long number) {
    return number > keptUpTo;
  }

  Comparison compare(long number, long fingerprint, boolean rises) {
    Long stored = fingerprints.get(number);
    if (stored != null) {
      return stored == fingerprint ? Comparison.SAME : Comparison.DIFFERENT;
    }
    boolean isAbsent = (hasEnded && !isCutShort) || (rises && lowestPassed < number);
    return isAbsent ? Comparison.ABSENT : Comparison.UNKNOWN;
  }

  ReadLane nextRead() {
    return new ReadLane(lane, range, offset);
  }

  /** Keeps no number below {@code lowestWanted}. */
  void onPage(Page page, long lowestWanted) {
    if (page.from() > offset) {
      isCutShort = true;
      lowestSeen = lowestPassed; // Retention may have overtaken it in the middle of a window.
    }
    for (Page.Reader items = new Page.Reader(page); items.hasNext(); ) {
      Page.Item item = items.nextItem();
      byte[] record = item.record();
      if (Records.producer(record, 0) == producer) {
        long number = Records.counter(record, 0, record.length);
        lowestSeen = Math.min(lowestSeen, number);
        if (highest == null || highest.number() < number) {
          highest = PassedNumber.of(record, range);
        }
        if (lowestWanted <= number && number <= keptUpTo) {
          fingerprints.put(number, Records.id(record, 0, record.length).fingerprint());
        }
      }
    }
    offset = page.to();
    if (offset >= end || page.to() == page.from()) {
      endWindow();
    }
  }

  private void endWindow() {
    end = Math.min(start, offset);
    start = Math.max(0, end - nextWindow);
    offset = start;
    nextWindow = Math.min(4 * nextWindow, WIDEST_WINDOW);
    hasEnded = isCutShort || end == 0;
    lowestPassed = lowestSeen;
  }

  void onRetired() {
    hasEnded = true;
    isCutShort = true;
  }

  Optional<PassedNumber> highest() {
    return Optional.ofNullable(highest);
  }

  int size() {
    return fingerprints.size();
  }

  /** A replay needs its lowest numbers first. */
  void dropUpperHalf() {
    for (int left = size() / 2; left > 0; left--) {
      keptUpTo = fingerprints.pollLastEntry().getKey() - 1;
    }
  }
}
