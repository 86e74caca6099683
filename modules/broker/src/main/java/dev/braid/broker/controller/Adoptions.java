package dev.braid.broker.controller;

import dev.braid.broker.cluster.Adopted;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How far each log has adopted the metadata's catalog, as heard in one term of the controller. */
final class Adoptions {
  private final ClusterMetadata metadata;
  private final Map<Integer, Long> versions = new HashMap<>();

  /** The versions that logs had adopted at moments when the metadata knew of all their seals. */
  private final Map<Integer, Long> withSealsKnown = new HashMap<>();

  /** By the version of a departure: the logs that have its slices back. */
  private final Map<Long, Set<Integer>> recalled = new HashMap<>();

  Adoptions(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** Says whether it may confirm something that could not be confirmed before. */
  boolean hear(Adopted adopted) {
    versions.merge(adopted.log(), adopted.version(), Math::max);
    for (long departure : adopted.recalled()) {
      recalled.computeIfAbsent(departure, _ -> new HashSet<>()).add(adopted.log());
    }
    boolean news =
        adopted.sealsKnown() && adopted.version() > withSealsKnown.getOrDefault(adopted.log(), 0L);
    if (news) {
      withSealsKnown.put(adopted.log(), adopted.version());
    }
    return news;
  }

  List<Change> confirmations() {
    return metadata.unconfirmed().stream()
        .filter(change -> firstLogBehind(change).isEmpty())
        .<Change>map(Change.Confirmed::new)
        .toList();
  }

  /**
   * The metadata may lack lanes, but only children of seals that were made after their logs adopted
   * the change. Those carry its version, and drop nothing by an older one.
   */
  OptionalInt firstLogBehind(ClusterMetadata.Unconfirmed change) {
    return firstLogBehind(change.topic(), change.version());
  }

  OptionalInt firstLogBehind(int topic, long version) {
    return metadata.lineage().lanes().stream()
        .filter(lane -> lane.topic() == topic)
        .mapToInt(LaneInfo::log)
        .filter(log -> withSealsKnown.getOrDefault(log, 0L) < version)
        .findFirst();
  }

  OptionalInt firstLogBehind(long version) {
    return formedLogs().filter(log -> versions.getOrDefault(log, 0L) < version).findFirst();
  }

  /** A log that has yet to form has no lanes, and gets none by an older directory than this. */
  private IntStream formedLogs() {
    return metadata.logsOfLanes().stream().filter(log -> log.term() > 0).mapToInt(LogInfo::id);
  }

  private boolean isRecalled(ClusterMetadata.Departure departure) {
    return formedLogs().allMatch(recalled.getOrDefault(departure.version(), Set.of())::contains);
  }

  /** The dropped groups whose slices every log has got back, or seen their workers fall silent. */
  List<Change> endedLeases() {
    recalled
        .keySet()
        .retainAll(
            metadata.departures().stream()
                .map(ClusterMetadata.Departure::version)
                .collect(Collectors.toSet()));
    return metadata.departures().stream()
        .filter(this::isRecalled)
        .<Change>map(Change.LeasesEnded::new)
        .toList();
  }
}
