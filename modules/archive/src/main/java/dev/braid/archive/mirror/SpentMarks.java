package dev.braid.archive.mirror;

import dev.braid.archive.write.Fingerprint;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogState;
import dev.braid.protocol.model.StandbyWrite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Finds the watermarks that a copy no longer needs, so that they stay bounded. */
final class SpentMarks {
  private static final Duration REMEMBER_RETIRED = Duration.ofHours(12);

  /** A copier that takes longer over a batch gets another permit. */
  private static final Duration REMEMBER_PERMITS = Duration.ofMinutes(10);

  private final LongSupplier nanos;
  private Map<Long, Long> retiredAt = Map.of();

  private Map<Permit, Long> permitsSeenAt = Map.of();

  SpentMarks(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Drops the old permits; or all, if it returns any writes. Those forget lanes that the source
   * retired long ago. The copy's survey must be the earlier.
   */
  List<StandbyWrite> dropPermits(SiteTopic copy, Survey copies, Survey originals) {
    List<StandbyWrite> writes = longRetired(copies, originals);
    copy.writeAll(spentPermits(copies, !writes.isEmpty()));
    return writes;
  }

  private List<StandbyWrite> spentPermits(Survey copies, boolean all) {
    long now = nanos.getAsLong();
    permitsSeenAt =
        Permit.allIn(copies)
            .collect(Collectors.toMap(it -> it, it -> permitsSeenAt.getOrDefault(it, now)));
    return permitsSeenAt.keySet().stream()
        .filter(it -> all || now - permitsSeenAt.get(it) > REMEMBER_PERMITS.toNanos())
        .<StandbyWrite>flatMap(
            it ->
                copies.answers().keySet().stream()
                    .map(log -> new StandbyWrite.Retired(Ids.of(0, log), it.row())))
        .toList();
  }

  private List<StandbyWrite> longRetired(Survey copies, Survey originals) {
    List<StandbyWrite> writes = new ArrayList<>();
    long now = nanos.getAsLong();
    Map<Long, Long> since = new HashMap<>();
    for (int log : copies.answers().keySet()) {
      for (LogState.Copied copied : copies.answers().get(log).copied()) {
        if (originals.isRetired(copied.source())) {
          since.put(copied.source(), retiredAt.getOrDefault(copied.source(), now));
          if (now - since.get(copied.source()) > REMEMBER_RETIRED.toNanos()
              && copies.silent().isEmpty()) {
            writes.add(new StandbyWrite.Retired(Ids.of(0, log), copied.source()));
            writes.add(new StandbyWrite.Retired(Ids.of(0, log), Fingerprint.ROW + copied.source()));
          }
        }
      }
    }
    retiredAt = since;
    return writes;
  }
}
