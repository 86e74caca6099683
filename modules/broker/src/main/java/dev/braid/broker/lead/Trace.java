package dev.braid.broker.lead;

import dev.braid.protocol.model.Stage;
import java.util.EnumMap;
import java.util.Map;

/** Where one sampled message has spent its time. */
public final class Trace {
  /** Clients give some of the times, and must not be able to make a sum overflow. */
  private static final long LONGEST_NANOS = 3_600_000_000_000L;

  public final long lane;
  public final long position;
  final boolean isSplit;
  final Map<Stage, Long> nanos = new EnumMap<>(Stage.class);

  /** When its present stage began. */
  private long since;

  Trace(long lane, long position, boolean isSplit, long since) {
    this.lane = lane;
    this.position = position;
    this.isSplit = isSplit;
    this.since = since;
  }

  public void add(Stage stage, long tookNanos) {
    nanos.merge(stage, Math.clamp(tookNanos, 0, LONGEST_NANOS), Long::sum);
  }

  /** The next stage begins at that time. */
  public void end(Stage stage, long at) {
    add(stage, at - since);
    since = at;
  }
}
