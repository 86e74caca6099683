package dev.braid.view;

import dev.braid.history.CopyKind;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What health says of each partitioned copy, whose readers cannot see how far behind it is. */
final class PartitionNotes {
  /** As in the alert {@code BraidPartitionsBehind}. */
  private static final double MOST_LAG_SECONDS = 10;

  private PartitionNotes() {}

  static List<String> of(Snapshot now) {
    return copiesIn(now).map(copy -> of(now, copy)).toList();
  }

  /** Whatever holds it back, every one of its readers is that late. */
  static List<String> problems(Snapshot now) {
    return copiesIn(now)
        .filter(
            copy -> lagOf(now, copy).filter(it -> it.lagSeconds() > MOST_LAG_SECONDS).isPresent())
        .map(copy -> copy.name() + " is far behind its source: " + causeOf(now, copy))
        .toList();
  }

  private static String causeOf(Snapshot now, TopicInfo copy) {
    return now.reports.stream()
        .flatMap(it -> it.quotas().stream())
        .filter(it -> it.topic() == copy.id() && it.storedBytes() >= it.quotaBytes())
        .map(it -> "it is at its quota of bytes in log " + it.log())
        .findFirst()
        .orElse("its copiers are missing, catching up or refused, which their logs would say");
  }

  private static Stream<TopicInfo> copiesIn(Snapshot now) {
    return now.view.topics().stream().filter(it -> it.partitioning().isPresent());
  }

  private static Optional<CopyLag> lagOf(Snapshot now, TopicInfo copy) {
    return now.view.topics().stream()
        .filter(it -> copy.partitions(it.id()))
        .flatMap(source -> CopyLag.of(now, source, CopyKind.PARTITIONS).stream())
        .findAny();
  }

  private static String of(Snapshot now, TopicInfo copy) {
    String lag =
        lagOf(now, copy)
            .map(it -> it.text() + (it.copiers() == 0 ? " Start 'braid partitions run'." : ""))
            .orElse("Its source is not shown, so its lag is unknown.");
    return "%s is a copy in %s, by %s. %s"
        .formatted(
            copy.name(),
            Units.count(copy.startingLanes(), "partition"),
            copy.partitioning().orElseThrow().by() == Partitioner.KEY ? "key" : "sub-key",
            lag);
  }
}
