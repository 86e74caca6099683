package dev.braid.archive.mirror;

import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.history.Span;
import dev.braid.protocol.model.GroupInfo;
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
   * A group that is owed messages as old as some that the standby has dropped. One that is older
   * than the mirror has held the standby's retention from the start.
   */
  static Optional<GroupInfo> owedAt(SiteTopic source, SiteTopic standby, GroupInfo copiers) {
    List<GroupInfo> newer = source.groups().stream().filter(it -> it.id() > copiers.id()).toList();
    long dropped = newer.isEmpty() ? 0 : droppedMillis(standby);
    if (dropped == 0) {
      return Optional.empty();
    }
    Query asOld = new Query(Optional.empty(), Optional.empty(), 0, dropped + 1);
    var lanes = new LiveLanes(source.admin(), source.name(), asOld).parentsFirst();
    Survey survey = Survey.of(source);
    List<Span> old =
        lanes.stream()
            .filter(it -> !survey.isRetired(it.id()) && it.extent().start() < it.extent().to())
            .map(it -> new Span(it.id(), it.lane().range(), it.extent().start(), it.extent().to()))
            .toList();
    return newer.stream()
        .filter(it -> !survey.progressOf(it.id()).ahead(old).isEmpty())
        .findFirst();
  }

  private static long droppedMillis(SiteTopic site) {
    return new LiveLanes(site.admin(), site.name(), Query.ALL).droppedMillis();
  }
}
