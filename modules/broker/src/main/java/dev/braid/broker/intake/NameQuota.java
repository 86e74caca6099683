package dev.braid.broker.intake;

import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.WatermarkTable;
import java.util.function.LongSupplier;

/**
 * Divides one log's room for watermarks among principals. Each may hold a multiple of what is still
 * free, so the largest is refused first, and none can take it all.
 */
public final class NameQuota {
  private static final int BYTES_PER_FREE_BYTE = 3;

  /** Names that are known, here or to a parent's log, may take up to this multiple of the room. */
  private static final int CEILING = 2;

  private final WatermarkTable table;
  private final LongSupplier roomBytes;

  NameQuota(WatermarkTable table, LongSupplier roomBytes) {
    this.table = table;
    this.roomBytes = roomBytes;
  }

  /** A known name may always send its oldest record, which raises its floor and so frees marks. */
  boolean admits(Append numbered) {
    int owner = numbered.numbering.owner();

    return isWithin(table.bytesOf(owner), 0, 1)
        || (table.knows(numbered.topic, numbered.producer)
            && (isBelowCeiling(owner) || numbered.numbering.floor() == numbered.counter()));
  }

  public boolean isBelowCeiling(int owner) {
    return isBelowCeiling(table.bytesOf(owner), 0);
  }

  /** For one who holds so many of the table's bytes, and would add more. */
  boolean isBelowCeiling(long own, long more) {
    return isWithin(own, more, CEILING);
  }

  /** What others hold counts as a part of the ceiling, so one that is there shuts nobody out. */
  private boolean isWithin(long own, long more, int multiple) {
    long left = (CEILING * roomBytes.getAsLong() - (table.bytes() - own)) * multiple / CEILING;
    return own + more < BYTES_PER_FREE_BYTE * (left - own - more);
  }
}
