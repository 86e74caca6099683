package dev.braid.archive.write;

import dev.braid.client.Admin;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SlicePages;
import java.util.List;
import java.util.Map;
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
    refuseAny(source, batch.stream().filter(it -> it.from() == 0).toList());
  }

  /** The same, wherever in its lane each part begins. */
  public static void refuseAny(Admin source, List<SlicePages> batch) {
    var _ =
        batch.stream()
            .map(it -> Map.entry(it.lane(), it.from()))
            .distinct()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_CALLS,
                    it -> source.searchLane(it.getKey(), Range.ALL, it.getValue(), it.getValue())))
            .toList();
  }
}
