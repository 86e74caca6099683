package dev.braid.cli.command;

import dev.braid.view.HotKey;
import dev.braid.view.Snapshot;
import dev.braid.view.Units;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Finds the busiest keys; spreads one before its sale.")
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

  @Command(description = "Spreads a key over lanes of its own now, and keeps it so until a time.")
  void split(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "KEY") String key,
      @Option(names = "--ways", paramLabel = "N", required = true, description = "2 to 32")
          int ways,
      @Option(
              names = "--until",
              paramLabel = "TIME",
              required = true,
              description = "A time with its zone, or a span from now, such as 3h")
          String until,
      @Mixin ClusterOptions cluster) {
    Instant end = Units.parseUntil(until, Instant.now().truncatedTo(ChronoUnit.MILLIS));
    cluster.change(
        admin -> admin.splitKey(topic, key, ways, end),
        "The key has at least " + ways + " lanes of its own, until " + end + ".");
  }

  @Command(description = "Ends the hold of 'key split' early. The key merges once it is quiet.")
  void release(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "KEY") String key,
      @Mixin ClusterOptions cluster) {
    cluster.change(admin -> admin.releaseKey(topic, key), "Released the key.");
  }
}
