package dev.braid.cli.command;

import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.Quantity;
import dev.braid.view.LaneRow;
import dev.braid.view.Snapshot;
import dev.braid.view.TopicRow;
import java.time.Duration;
import java.util.List;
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

  record Described(TopicRow topic, List<LaneRow> lanes) {}

  static final class Changes {
    @Option(
        names = "--retention",
        paramLabel = "AGE",
        description = "How long messages are kept, such as 7d. At first: 24h")
    Duration retention;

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

    TopicSettings applyTo(TopicSettings settings) {
      if (retention != null) {
        settings = settings.withRetention(retention);
      }
      if (retentionBytes != null) {
        long most = Long.MAX_VALUE;
        boolean unlimited = retentionBytes.equals("unlimited");
        settings =
            settings.withRetentionBytes(unlimited ? most : Quantity.parse(retentionBytes, 1, most));
      }
      return splitting == null ? settings : settings.withSplitting(splitting == Switch.ON);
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
      @Mixin Changes changes,
      @Mixin ClusterOptions cluster) {
    TopicSettings settings = changes.applyTo(TopicSettings.DEFAULT);
    cluster.change(admin -> admin.createTopic(topic, lanes, settings), "Created " + topic + ".");
  }

  @Command(description = "Lists the topics.")
  void list(@Mixin ClusterOptions cluster) {
    List<TopicRow> topics = TopicRow.all(cluster.snapshot());
    cluster.print(topics, TopicRow.table(topics));
  }

  @Command(description = "Shows a topic's settings and open lanes.")
  void describe(@Parameters(paramLabel = "TOPIC") String name, @Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshot();
    TopicInfo topic = now.topic(name);
    TopicRow row = TopicRow.of(now, topic);
    List<LaneRow> lanes = LaneRow.open(now, topic);
    cluster.print(
        new Described(row, lanes), TopicRow.table(List.of(row)) + "\n" + LaneRow.table(lanes));
  }

  @Command(description = "Changes a topic's retention, or turns its splitting off or on.")
  void alter(
      @Parameters(paramLabel = "TOPIC") String name,
      @Mixin Changes changes,
      @Mixin ClusterOptions cluster) {
    if (changes.retention == null && changes.retentionBytes == null && changes.splitting == null) {
      throw new IllegalArgumentException("give --retention, --retention-bytes or --splitting");
    }
    cluster.change(
        admin -> {
          TopicInfo topic = new Snapshot(admin.cluster(), List.of()).topic(name);
          admin.alterTopic(name, changes.applyTo(topic.settings()));
        },
        "Changed " + name + ".");
  }

  @Command(description = "Deletes a topic, with its messages and groups.")
  void delete(@Parameters(paramLabel = "TOPIC") String topic, @Mixin ClusterOptions cluster) {
    cluster.change(admin -> admin.deleteTopic(topic), "Deleted " + topic + ".");
  }
}
