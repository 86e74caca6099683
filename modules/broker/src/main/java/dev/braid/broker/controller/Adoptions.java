package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** How far each log has adopted the metadata's catalog, as heard in one term of the controller. */
final class Adoptions {
  private final ClusterMetadata metadata;

  /** The versions that logs had adopted at moments when the metadata knew of all their seals. */
  private final Map<Integer, Long> withSealsKnown = new HashMap<>();

  /** The latest report of each log that says which of its topics are draining. */
  private final Map<Integer, PeerMessage.Adopted> drainReports = new HashMap<>();

  Adoptions(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** Records a report. Returns whether the report may confirm a change that was unconfirmed. */
  boolean onReport(PeerMessage.Adopted adopted) {

    if (adopted.drainingTopics().isPresent()) {
      drainReports.merge(
          adopted.log(), adopted, (old, next) -> next.version() >= old.version() ? next : old);
    }
    boolean news =
        adopted.sealsKnown() && adopted.version() > withSealsKnown.getOrDefault(adopted.log(), 0L);
    if (news) {
      withSealsKnown.put(adopted.log(), adopted.version());
    }
    return news;
  }

  List<MetadataChange> confirmations() {
    return metadata.unconfirmed().stream()
        .filter(change -> firstLogBehind(change).isEmpty())
        .<MetadataChange>map(MetadataChange.Confirmed::new)
        .toList();
  }

  /**
   * Finds a log that has yet to adopt the change. The metadata may lack some lanes, but only
   * children that were created after their parents' logs adopted the change. Those carry its
   * version, and drop no message under an older one.
   */
  OptionalInt firstLogBehind(ClusterMetadata.Unconfirmed change) {
    return metadata.lineage().lanes().stream()
        .filter(lane -> lane.topic() == change.topic())
        .mapToInt(LaneInfo::log)
        .filter(log -> withSealsKnown.getOrDefault(log, 0L) < change.version())
        .findFirst();
  }

  /**
   * The deleted groups whose slices have been returned, or whose leases have expired, in every log.
   */
  List<MetadataChange> endedLeases() {
    return metadata.departures().stream()
        .filter(
            departure ->
                metadata.logsOfLanes().stream().allMatch(log -> hasDrained(log, departure)))
        .<MetadataChange>map(MetadataChange.LeasesEnded::new)
        .toList();
  }

  /** A log that has yet to form has no lanes, and gets none by older metadata than this. */
  private boolean hasDrained(LogInfo log, ClusterMetadata.Departure departure) {
    PeerMessage.Adopted report = drainReports.get(log.id());
    return log.term() == 0
        || (report != null
            && report.version() >= departure.version()
            && !report.drainingTopics().orElseThrow().contains(departure.topic()));
  }
}
