package dev.braid.view;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What health tells an operator to do about replicas that wait after a restart. */
final class VouchAdvice {
  private static final String WHY =
      "A restarted replica waits for both of the others, in case its disk is an old copy.";

  private VouchAdvice() {}

  static List<String> of(Snapshot now) {
    List<NodeReport> waiting =
        now.reports.stream().filter(it -> waitingOn(it).findAny().isPresent()).toList();
    if (waiting.isEmpty()) {
      return List.of();
    } else if (now.reports.stream()
        .flatMap(it -> it.notices().stream())
        .anyMatch(NodeReport.Notice::tellsOfANewerDisk)) {
      return List.of(WHY, "Do not vouch: a node is refused as newer, so some disk is an old copy.");
    }
    List<NodeReport> sound = waiting.stream().filter(VouchAdvice::showsNoLoss).toList();
    if (sound.isEmpty()) {
      return List.of(WHY, "Bring them back. A vouch does nothing for a disk that has lost data.");
    }
    return List.of(
        WHY,
        "Bring them back. If one is gone for good, and none of these disks was restored:",
        sound.stream()
            .map(NodeReport::node)
            .sorted()
            .map(String::valueOf)
            .collect(Collectors.joining(" ", "braid node vouch ", " --reason TEXT")),
        "Where disks are never restored, the setting trust-disk avoids this wait.");
  }

  /** A disk that is known to be an old copy in one log may be so unnoticed in the others. */
  private static boolean showsNoLoss(NodeReport node) {
    return waitingOn(node).noneMatch(it -> it.detail().startsWith("lost data"))
        && !waitingOn(node).allMatch(it -> it.detail().startsWith("has no log"));
  }

  private static Stream<OfReplica> waitingOn(NodeReport node) {
    return node.replicas().stream().filter(it -> it.role() == Role.WAITING);
  }
}
