package dev.braid.broker.lead;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.protocol.model.HistoryStamp;
import java.util.List;
import java.util.OptionalLong;

/**
 * Lanes that may have been part of a standby or a restore in format 4, which kept no trace of that.
 * A log that went from there to format 5 did not date them. But the metadata records the creation
 * of every later topic, and a lane's first stamped message is later too.
 */
public final class UndatedLanes {
  private UndatedLanes() {}

  public static boolean include(Lane lane, ClusterMetadata metadata) {
    return lane.copiedMillis() == 0
        && lane.birth().earlier().isEmpty()
        && metadata.lastChanges().creationOf(lane.info().topic()).isEmpty();
  }

  public static OptionalLong firstStamped(Lane lane) {
    return lane.history().stream().mapToLong(HistoryStamp::offset).min();
  }

  /** The open ones with no stamped message, once the format lets their log date them. */
  static List<Long> toDate(Lanes lanes, ClusterMetadata metadata, int format) {
    return lanes.all().stream()
        .filter(it -> format >= Lane.DATED_FORMAT && !it.isSealed() && it.history().isEmpty())
        .filter(it -> include(it, metadata))
        .map(Lane::id)
        .toList();
  }
}
