package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Era;
import java.time.Duration;

/**
 * The uptime at which a log's time entered its {@link Era}, or last leapt within it. Clocks that
 * leap ahead after they went back may have been wrong in between.
 */
public final class EraStart {
  /** Clocks that differ from a log's time by more than this have leapt. */
  public static final long LEAP_MILLIS = Duration.ofDays(30).toMillis();

  /** The age of a log's first era: it has stored nothing in an earlier one. */
  private static final long FOR_EVER = Long.MAX_VALUE;

  private static final long FIRST_ERA = -1;

  private long uptimeMillis;

  /** From the end of a checkpoint, where earlier versions wrote nothing. */
  EraStart(ByteReader in) {
    uptimeMillis = in.remaining() > 0 ? in.varint() : FIRST_ERA;
  }

  void write(ByteWriter out) {
    out.varint(uptimeMillis);
  }

  void onEntry(LogClock before, LogClock after) {
    int era = Era.of(after.timeMillis());
    boolean leapt = era > 0 && after.timeMillis() - before.timeMillis() > LEAP_MILLIS;
    if (before.timeMillis() > 0 && (leapt || era > Era.of(before.timeMillis()))) {
      uptimeMillis = after.uptimeMillis();
    }
  }

  public long ageMillis(long nowUptimeMillis) {
    return uptimeMillis == FIRST_ERA ? FOR_EVER : nowUptimeMillis - uptimeMillis;
  }
}
