package dev.braid.cli.command;

import dev.braid.api.Braid;
import dev.braid.api.BraidException;
import dev.braid.client.ClusterAdmin;
import dev.braid.view.Overview;
import dev.braid.view.Snapshot;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "top", description = "Shows nodes, hot lanes, hot keys and lag, live.")
final class TopCommand implements Callable<Integer> {
  private static final String CLEAR_SCREEN = "\u001b[H\u001b[J";

  @Parameters(paramLabel = "TOPIC", arity = "0..1", description = "Default: all")
  @Nullable String topic;

  @Option(names = "--every", paramLabel = "TIME", defaultValue = "1s", description = "Default: 1s")
  @SuppressWarnings("NullAway.Init")
  Duration every;

  @Option(names = "--count", paramLabel = "N", description = "Stops after this many screens.")
  long count = Long.MAX_VALUE;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws InterruptedException {
    try (Braid braid = cluster.connect();
        ClusterAdmin admin = ClusterAdmin.of(braid)) {
      show(admin);
      for (long shown = 1; shown < count && !System.out.checkError(); shown++) {
        Thread.sleep(every);
        try {
          show(admin);
        } catch (
            BraidException
                outage) { // Keep running: an outage is when an operator most needs this screen.
          cluster.print(
              Map.of("error", String.valueOf(outage.getMessage())),
              String.valueOf(outage.getMessage()));
        }
      }
    }
    return 0;
  }

  private void show(ClusterAdmin admin) {
    Snapshot now = Snapshot.take(admin);
    Overview overview = Overview.of(now, now.topics(topic));
    cluster.print(overview, (Ansi.AUTO.enabled() ? CLEAR_SCREEN : "") + overview.text());
  }
}
