package dev.braid.view;

import dev.braid.history.ArchiveNames;
import dev.braid.history.CopyKind;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.Optional;

/**
 * How far behind one of a topic's archives, mirrors or partitioned copies is.
 *
 * @param lagSeconds the age of the oldest message that is not copied; plus, for an archive, that of
 *     the oldest upload that is in no manifest
 * @param partial whether some lanes' leaders did not answer, so that it may be more
 * @param groupsStuck whether each of a mirror's copiers says that it fails to mirror the groups
 */
public record CopyLag(
    String name, int copiers, double lagSeconds, boolean partial, boolean groupsStuck) {
  public static List<CopyLag> of(Snapshot now, TopicInfo topic, CopyKind kind) {
    return now.groupsOf(topic)
        .map(GroupInfo::name)
        .filter(it -> CopyKind.of(it).equals(Optional.of(kind)) && !topic.name().endsWith("." + it))
        .map(
            it ->
                of(
                    now,
                    it,
                    kind != CopyKind.ARCHIVE
                        ? List.of(topic.name())
                        : List.of(topic.name(), new ArchiveNames(topic.ownName(), it).receipts())))
        .toList();
  }

  /** A message passes through the group in each of these topics. */
  private static CopyLag of(Snapshot now, String group, List<String> names) {
    List<TopicInfo> topics = names.stream().flatMap(it -> now.view.topic(it).stream()).toList();
    List<GroupLag.Total> stages =
        GroupLag.totals(now, topics).stream().filter(it -> it.name().equals(group)).toList();
    return new CopyLag(
        group,
        stages.getFirst().workers(),
        stages.stream().mapToDouble(GroupLag.Total::lagSeconds).sum(),
        stages.size() < names.size()
            || stages.stream().anyMatch(it -> it.unansweredLanes() > 0 || it.overtaken()),
        areGroupsStuck(now, topics.getFirst(), group));
  }

  private static boolean areGroupsStuck(Snapshot now, TopicInfo topic, String group) {
    int id = now.group(topic.name(), group).id();
    return now.reports.stream()
        .flatMap(it -> it.workers().stream())
        .filter(it -> it.group() == id)
        .map(it -> it.name().contains(CopyKind.GROUPS_STUCK))
        .reduce(Boolean::logicalAnd)
        .orElse(false);
  }

  public String text() {
    return "It is "
        + (partial ? "at least " : "")
        + Units.seconds(lagSeconds)
        + " behind, with "
        + Units.count(copiers, "copier")
        + (groupsStuck ? ". Its groups are not being mirrored: the copiers' logs say why." : ".");
  }
}
