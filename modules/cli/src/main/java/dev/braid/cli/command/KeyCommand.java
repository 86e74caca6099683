package dev.braid.cli.command;

import dev.braid.view.HotKey;
import dev.braid.view.Snapshot;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Finds the busiest keys.")
final class KeyCommand {
  @Command(
      description = "Lists the busiest keys of one topic or of all, from the leaders' samples.")
  void hot(
      @Parameters(paramLabel = "TOPIC", arity = "0..1") String topic,
      @Option(names = "--limit", paramLabel = "N", defaultValue = "10", description = "Default: 10")
          int limit,
      @Mixin ClusterOptions cluster) {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be 1 or more");
    }
    Snapshot now = cluster.snapshotOf(topic);
    List<HotKey> keys = HotKey.hottest(now, now.topics(topic), limit);
    cluster.show(now, List.of(), keys, HotKey.table(keys));
    if (now.topics(topic).stream().anyMatch(now::lacksReportsOf)) {
      throw new IllegalStateException("other keys may be hot: " + Snapshot.UNREPORTED);
    }
  }
}
