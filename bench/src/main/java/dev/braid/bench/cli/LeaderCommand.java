package dev.braid.bench.cli;

import dev.braid.bench.driver.braid.BraidTarget;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "leader",
    description =
        "Print the node that a run on several machines means by leader:KEY, so that its own machine"
            + " can strike it.")
public final class LeaderCommand implements Runnable {
  @Parameters(paramLabel = "KEY")
  String key;

  @Option(names = "--cluster", required = true, paramLabel = "HOST:PORT", description = "A node.")
  String seeds;

  @Option(names = "--at", paramLabel = "UNIX_SECONDS", description = "When to look (default: now).")
  long at;

  @Override
  public void run() {
    System.out.println(BraidTarget.leaderOf(key, seeds, Instant.ofEpochSecond(at)));
  }
}
