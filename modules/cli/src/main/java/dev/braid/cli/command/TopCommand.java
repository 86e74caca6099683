package dev.braid.cli.command;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.view.Overview;
import dev.braid.view.Snapshot;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "top", description = "Shows nodes, hot lanes, hot keys and lag, live.")
final class TopCommand implements Callable<Integer> {
  private static final String CLEAR_SCREEN = "\u001b[H\u001b[J";

  @Parameters(paramLabel = "TOPIC", arity = "0..1", description = "Default: all")
  String topic;

  @Option(names = "--every", paramLabel = "TIME", defaultValue = "1s", description = "Default: 1s")
  Duration every;

  @Option(names = "--count", paramLabel = "N", description = "Stops after this many screens.")
  long count = Long.MAX_VALUE;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws InterruptedException {
    try (Braid braid = cluster.connect();
        Admin admin = braid.admin()) {
      Runnable verdict = show(admin, count == 1);
      for (long shown = 1; shown < count && !System.out.checkError(); shown++) {
        Thread.sleep(every);
        try {
          verdict = show(admin, shown == count - 1);
        } catch (BraidException outage) { // Which is just when somebody is watching.
          cluster.print(Map.of("error", outage.getMessage()), outage.getMessage());
          verdict =
              () -> {
                throw outage;
              };
        }
      }
      verdict.run();
    }
    return 0;
  }

  /** Returns what fails the command, if this screen was its last and may be old or partial. */
  private Runnable show(Admin admin, boolean isLast) {
    Snapshot now = isLast ? cluster.snapshotOf(admin, topic) : Snapshot.take(admin);
    Overview overview = Overview.of(now, now.topics(topic));
    cluster.print(overview, (Ansi.AUTO.enabled() ? CLEAR_SCREEN : "") + overview.text());
    return () -> ClusterOptions.requireWhole(now, now.topics(topic));
  }
}
