package dev.braid.cli.command;

import dev.braid.protocol.Quantity;
import dev.braid.protocol.model.TopicChanges;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.AnnouncedKey;
import dev.braid.view.LaneRow;
import dev.braid.view.Snapshot;
import dev.braid.view.TopicRow;
import dev.braid.view.Units;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "topic", description = "Creates, shows, changes and deletes topics.")
final class TopicCommand {
  enum Switch {
    ON,
    OFF
  }

  record Described(TopicRow topic, List<LaneRow> lanes, List<AnnouncedKey> announced) {}

  static final class Changes {
    @Option(
        names = "--retention",
        paramLabel = "AGE",
        description = "How long messages are kept, such as 7d, or unlimited. At first: 24h")
    String retention;

    @Option(
        names = "--retention-bytes",
        paramLabel = "SIZE",
        description = "The most kept in each log, such as 50GiB. At first: unlimited")
    String retentionBytes;

    @Option(
        names = "--splitting",
        paramLabel = "on|off",
        description = "Whether lanes split and merge by themselves. At first: on")
    Switch splitting;

    @Option(
        names = "--quota",
        paramLabel = "SIZE",
        description = "A log that holds this much of it refuses its writes. At first: unlimited")
    String quota;

    @Option(
        names = "--deduplication-memory",
        paramLabel = "SIZE",
        description = "The heap for its producers in each log; then new ones wait. At first: 64MiB")
    String deduplicationMemory;

    boolean isEmpty() {
      return Stream.of(retention, retentionBytes, splitting, quota, deduplicationMemory)
          .allMatch(Objects::isNull);
    }

    private static long bytes(String size) {
      return size.equals("unlimited")
          ? TopicSettings.UNLIMITED
          : Quantity.parse(size, 1, TopicSettings.UNLIMITED);
    }

    private static long millis(String age) {
      return age.equals("unlimited")
          ? TopicSettings.UNLIMITED
          : Units.parseDuration(age).toMillis();
    }

    TopicChanges given() {
      return new TopicChanges(
          Optional.ofNullable(retention).map(Changes::millis),
          Optional.ofNullable(retentionBytes).map(Changes::bytes),
          Optional.ofNullable(splitting).map(Switch.ON::equals),
          Optional.ofNullable(quota).map(Changes::bytes),
          Optional.ofNullable(deduplicationMemory).map(Changes::bytes));
    }
  }

  @Command(description = "Creates a topic.")
  void create(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Option(
              names = "--lanes",
              paramLabel = "N",
              defaultValue = "8",
              description = "The lanes that it starts with, and merges back to. Default: 8")
          int lanes,
      @Option(
              names = "--sub-key-header",
              paramLabel = "NAME",
              defaultValue = "",
              description =
                  "The header in which Kafka producers give the sub-key, for life. Default:"
                      + " braid-sub-key")
          String subKeyHeader,
      @Mixin Changes changes,
      @Mixin ClusterOptions cluster) {
    TopicSettings settings =
        changes.given().applyTo(TopicSettings.DEFAULT.withSubKeyHeader(subKeyHeader));
    cluster.change(admin -> admin.createTopic(topic, lanes, settings), "Created " + topic + ".");
  }

  @Command(description = "Lists the topics.")
  void list(@Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshotOf(null);
    List<TopicRow> topics = TopicRow.all(now);
    cluster.show(now, now.topics(null), topics, TopicRow.table(topics));
  }

  @Command(description = "Shows a topic's settings and open lanes.")
  void describe(@Parameters(paramLabel = "TOPIC") String name, @Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshotOf(name);
    TopicInfo topic = now.topic(name);
    TopicRow row = TopicRow.of(now, topic);
    List<LaneRow> lanes = LaneRow.open(now, topic);
    List<AnnouncedKey> announced = AnnouncedKey.of(now, topic, System.currentTimeMillis());
    cluster.show(
        now,
        List.of(topic),
        new Described(row, lanes, announced),
        TopicRow.table(List.of(row))
            + "\n"
            + LaneRow.table(lanes)
            + (announced.isEmpty() ? "" : "\n" + AnnouncedKey.table(announced)));
  }

  @Command(description = "Changes a topic's retention, quotas or splitting.")
  void alter(
      @Parameters(paramLabel = "TOPIC") String name,
      @Mixin Changes changes,
      @Mixin ClusterOptions cluster) {
    if (changes.isEmpty()) {
      throw new IllegalArgumentException(
          "give --retention, --retention-bytes, --quota, --deduplication-memory or --splitting");
    }
    cluster.change(admin -> admin.alterTopic(name, changes.given()), "Changed " + name + ".");
  }

  @Command(description = "Deletes a topic, with its messages and groups.")
  void delete(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Mixin DeleteGuard guard,
      @Mixin ClusterOptions cluster) {
    cluster.change(admin -> guard.deleteTopic(cluster, admin, topic), "Deleted " + topic + ".");
  }
}
