package dev.braid.cli.command;

import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.Units;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "group", description = "Shows, rewinds and deletes consumer groups.")
final class GroupCommand {
  static final String STARTS =
      "beginning, end, a time such as 2027-01-31T09:00:00Z, or an age such as 15m.";

  @Command(description = "Lists the groups, of one topic or of all.")
  void list(
      @Parameters(paramLabel = "TOPIC", arity = "0..1") String topic,
      @Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshot();
    List<GroupLag.Total> groups = GroupLag.totals(now, now.topics(topic));
    cluster.print(groups, GroupLag.Total.table(groups));
  }

  @Command(description = "Shows a group's lag and workers, and which parents its lanes wait for.")
  void describe(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Mixin ClusterOptions cluster) {
    Snapshot now = cluster.snapshot();
    GroupLag lag = GroupLag.of(now, now.topic(topic), now.group(topic, group));
    cluster.print(lag, lag.text());
  }

  @Command(description = "Makes a group read again, or skip, across all of its lanes.")
  void seek(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Option(names = "--to", required = true, paramLabel = "START", description = STARTS)
          String to,
      @Mixin ClusterOptions cluster) {
    long startMillis = Units.parseStart(to, Instant.now());
    cluster.change(
        admin -> admin.seekGroup(topic, group, startMillis),
        group + " now reads from " + Units.start(startMillis) + ".");
  }

  @Command(description = "Deletes a group, so that retention no longer waits for it.")
  void delete(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "GROUP") String group,
      @Mixin ClusterOptions cluster) {
    cluster.change(admin -> admin.deleteGroup(topic, group), "Deleted " + group + ".");
  }
}
