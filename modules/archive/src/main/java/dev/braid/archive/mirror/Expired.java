package dev.braid.archive.mirror;

import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.history.Span;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the groups that would skip messages at a standby, because retention has dropped those at
 * one site or the other. See journal/bugs/standby-skips-expired.md.
 */
final class Expired {
  private static final int SURVEYS = 20;

  private Expired() {}

  /** Throws if a group may still be owed what a mirror that starts now cannot copy. */
  static void requireNoneOwed(SiteTopic source) {
    for (GroupInfo group : source.groups()) {
      if (group.isOvertaken()) {
        throw new IllegalStateException(group.overtakenMessage() + ", or delete it");
      } else if (group.deadLetters().isPresent()
          && droppedMillis(source) > 0
          && hasParked(source, group)) {
        throw new IllegalStateException(
            "group "
                + group.name()
                + " has parked sub-keys, whose messages may have expired. A standby"
                + " would skip those: release them first");
      }
    }
  }

  private static boolean hasParked(SiteTopic source, GroupInfo group) {
    return !Stream.generate(() -> SourceProgress.of(group, Survey.of(source), Survey.of(source)))
        .limit(SURVEYS)
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("a log of the source does not answer"))
        .parked()
        .isEmpty();
  }

  /**
   * A group that is owed a message which the standby lacks, and may have dropped. One that was
   * followed from the mirror's start has held the standby's retention.
   *
   * @param beforeRead may throw, to end the search
   */
  static Optional<GroupInfo> owedAt(
      SiteTopic source, SiteTopic standby, GroupInfo copiers, Runnable beforeRead) {
    List<GroupInfo> newer =
        source.groups().stream()
            .filter(it -> it.id() > copiers.id() || source.lookalikes().contains(it.id()))
            .toList();
    if (newer.isEmpty()) {
      return Optional.empty();
    }
    LiveLanes copies = new LiveLanes(standby.admin(), standby.name(), Query.ALL);
    if (copies.droppedMillis() == 0) {
      return Optional.empty();
    }
    Query asOld = new Query(Optional.empty(), Optional.empty(), 0, copies.droppedMillis() + 1);
    var originals = new LiveLanes(source.admin(), source.name(), asOld);
    Survey survey = Survey.of(source);
    List<Span> old = spansOf(originals).filter(it -> !survey.isRetired(it.lane())).toList();
    OwedSearch search = new OwedSearch(source.admin(), standby.admin(), beforeRead);
    List<Span> kept = spansOf(copies).toList();
    return newer.stream()
        .filter(
            group ->
                survey.progressOf(group.id()).ahead(old).stream()
                    .flatMap(owed -> asOldAsDropped(owed, source, copies))
                    .anyMatch(doubtful -> !search.findsAll(doubtful, kept)))
        .findFirst();
  }

  private static Stream<Span> spansOf(LiveLanes lanes) {
    return lanes.parentsFirst().stream()
        .filter(it -> it.extent().start() < it.extent().to())
        .map(it -> new Span(it.id(), it.lane().range(), it.extent().start(), it.extent().to()));
  }

  /** For each lane of the standby, the part that is as old as something that it has dropped. */
  private static Stream<Span> asOldAsDropped(Span owed, SiteTopic source, LiveLanes copies) {
    return copies.parentsFirst().stream()
        .filter(it -> it.lane().range().overlaps(owed.range()) && copies.droppedMillis(it) > 0)
        .map(
            it -> {
              long to =
                  source.admin().locateTimes(owed.lane(), 0, copies.droppedMillis(it) + 1).to();
              Range range = it.lane().range().intersect(owed.range());
              return new Span(owed.lane(), range, owed.from(), Math.min(to, owed.to()));
            })
        .filter(it -> it.from() < it.to());
  }

  static long droppedMillis(SiteTopic site) {
    return new LiveLanes(site.admin(), site.name(), Query.ALL).droppedMillis();
  }
}
