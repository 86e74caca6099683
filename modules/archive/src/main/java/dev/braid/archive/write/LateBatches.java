package dev.braid.archive.write;

import dev.braid.client.Admin;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SlicePages;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * An archive or a standby forgets a lane long after it is retired, and would then take its first
 * batch for news. See journal/bugs/frozen-copier-repeats.md.
 */
public final class LateBatches {
  private static final int CONCURRENT_CALLS = 16;

  private LateBatches() {}

  /** Fails as overtaken if a lane's beginning has been dropped, since another copier passed it. */
  public static void refuse(Admin source, List<SlicePages> batch) {
    var _ =
        batch.stream()
            .filter(it -> it.from() == 0)
            .map(SlicePages::lane)
            .distinct()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_CALLS, it -> source.searchLane(it, Range.ALL, 0, 0)))
            .toList();
  }
}
