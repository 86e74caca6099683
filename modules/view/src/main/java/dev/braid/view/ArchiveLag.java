package dev.braid.view;

import dev.braid.history.ArchiveNames;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far behind one of a topic's archives is.
 *
 * @param lagSeconds the age of the oldest message that is not uploaded, plus that of the oldest
 *     upload that is in no manifest
 * @param partial whether some lanes' leaders did not answer, so that it may be more
 */
public record ArchiveLag(String name, int copiers, double lagSeconds, boolean partial) {
  public static List<ArchiveLag> of(Snapshot now, TopicInfo topic) {
    List<ArchiveLag> archives = new ArrayList<>();
    for (GroupInfo group : now.groupsOf(topic).toList()) {
      ArchiveNames.find(topic.name(), group.name())
          .filter(names -> names.topic().equals(topic.name()))
          .ifPresent(names -> archives.add(of(now, topic, names)));
    }
    return archives;
  }

  private static ArchiveLag of(Snapshot now, TopicInfo topic, ArchiveNames names) {
    List<TopicInfo> topics =
        Stream.concat(Stream.of(topic), now.view.topic(names.receipts()).stream()).toList();
    List<GroupLag.Total> stages =
        GroupLag.totals(now, topics).stream()
            .filter(it -> it.name().equals(names.group()))
            .toList();
    return new ArchiveLag(
        names.group(),
        stages.getFirst().workers(),
        stages.stream().mapToDouble(GroupLag.Total::lagSeconds).sum(),
        stages.size() < 2
            || stages.stream().anyMatch(it -> it.unansweredLanes() > 0 || it.overtaken()));
  }

  public String text() {
    return "It is "
        + (partial ? "at least " : "")
        + Units.seconds(lagSeconds)
        + " behind, with "
        + Units.count(copiers, "copier")
        + ".";
  }
}
