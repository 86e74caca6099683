package dev.braid.broker.intake;

import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.SpareNames;
import dev.braid.broker.lane.WatermarkTable;
import dev.braid.broker.lead.LeaderContext;
import java.util.function.LongSupplier;

/**
 * Divides one log's room for watermarks among principals. Each may hold a multiple of what is still
 * free, so the largest is refused first, and none can take it all.
 */
public final class NameQuota {
  private static final int BYTES_PER_FREE_BYTE = 3;

  /** Names that are known, here or to a parent's log, may take up to this multiple of the room. */
  private static final int CEILING = 2;

  /** Spare names have this part of the room, whatever the others take. */
  private static final int LEAST_SPARE_DIVISOR = 16;

  private final WatermarkTable table;
  private final LongSupplier roomBytes;
  private boolean isTrimDue;
  private boolean isTrimming;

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
    return owner == SpareNames.OWNER || isBelowCeiling(table.bytesOf(owner), 0);
  }

  /** For one who holds so many of the table's bytes, and would add more. */
  boolean isBelowCeiling(long own, long more) {
    return isWithin(own, more, CEILING);
  }

  /** What others hold counts as a part of the ceiling, so one that is there shuts nobody out. */
  private boolean isWithin(long own, long more, int multiple) {
    long others = Math.max(0, ownedBytes() - own);
    long left = (CEILING * roomBytes.getAsLong() - others) * multiple / CEILING;
    return own + more < BYTES_PER_FREE_BYTE * (left - own - more);
  }

  private long ownedBytes() {
    return table.bytes() - table.spareBytes();
  }

  /** Whether spare names are about to be dropped, so that their watermarks can judge nothing. */
  boolean awaitsTrim() {
    return isTrimDue || isTrimming;
  }

  /**
   * Spare names shut nobody out: they have half of the room that the others leave.
   *
   * @param isInUse whether a queued append relies on one. If that went, it would be stored again
   */
  void trimSpare(LeaderContext context, boolean isInUse) {
    isTrimDue = false;
    if (table.spareBytes() > 0
        && !isTrimming
        && context.node().format().get() >= SpareNames.FORMAT) {
      long room = roomBytes.getAsLong();
      long most = Math.max(room / LEAST_SPARE_DIVISOR, (room - ownedBytes()) / 2);
      isTrimDue = table.spareBytes() > most;
      if (isTrimDue && !isInUse) {
        isTrimming = true;
        context.mark("named.spare_trimmed");
        // A trim sorts them all, so it makes room for many.
        context
            .proposals()
            .hurry(new Command.TrimSpareNames(most * 3 / 4), _ -> isTrimming = false);
      }
    }
  }
}
