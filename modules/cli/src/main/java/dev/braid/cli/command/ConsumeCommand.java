package dev.braid.cli.command;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.view.Snapshot;
import dev.braid.view.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "consume",
    description = {
      "Joins a group as a worker, and writes each message's value to standard output.",
      "With --json it writes the whole message. A message is committed once it is written, and"
          + " synced if that is to a file. A pipe needs --accept-loss.",
      "",
      "With --exec, one program reads the messages as lines of JSON. For each it writes and flushes"
          + " a line, in any order:",
      "  ID              it is handled, and may be committed",
      "  ID retry WHY    it failed, and is to come again",
      "  ID poison WHY   the same, and it counts towards the group's limit on attempts"
    })
final class ConsumeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TOPIC")
  String topic;

  @Option(names = "--group", required = true, paramLabel = "GROUP", description = "Created if new.")
  String group;

  @Option(
      names = "--from",
      paramLabel = "START",
      description = "Where a new group starts: " + GroupCommand.STARTS + " Default: beginning")
  String from = "beginning";

  // GroupSettings says what this gains, and when. See journal/strict-or-relaxed.md.
  @Option(
      names = "--relaxed",
      description = "In a new group, a lane waits only for its own range of its parents.")
  boolean relaxed;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Stops after this many messages, counting any that is delivered again.")
  long count = SinkFeeder.UNCOUNTED;

  @Option(
      names = "--idle",
      paramLabel = "TIME",
      description =
          "Stops when none comes for so long, as in an outage too. It does not show that all is"
              + " read.")
  Duration idle;

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description = "Runs this once, in a shell, and commits each message that it answers for.")
  String exec;

  @Option(
      names = "--handler-timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long the program or the reader may take over a message. Default: 30s")
  Duration handlerTimeout;

  // This feeds a reader that cannot answer. It is off because that reader loses what it has
  // buffered if it dies. Turn it on to watch a topic. See journal/command-line-defaults.md.
  @Option(
      names = "--accept-loss",
      description = "Feeds a pipe, though its reader may die with lines unhandled.")
  boolean acceptLoss;

  @Mixin ClusterOptions cluster;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (count < 1) {
      throw new IllegalArgumentException("--count must be 1 or more");
    }
    // A reader that has gone, or a program that refuses a message, needs no stack trace.
    System.setProperty("braid.log." + Worker.class.getName(), "error");
    WorkerOptions options =
        WorkerOptions.DEFAULT
            .withHandlerTimeout(handlerTimeout)
            .withName("braid consume, process " + ProcessHandle.current().pid())
            .withGroup(Units.parseStart(from).withStrict(!relaxed));
    try (Braid braid = cluster.connect();
        Sink sink = exec == null ? output() : new ProgramSink(exec, handlerTimeout)) {
      noteIgnoredOptions(braid);
      new SinkFeeder(sink, count, Optional.ofNullable(idle))
          .run((given, handler) -> braid.asyncBatchWorker(topic, group, given, handler), options);
    }
    return 0;
  }

  private Sink output() throws IOException {
    StandardOutput out = new StandardOutput();
    if (out.isPipe() && !acceptLoss) {
      throw new IllegalArgumentException(
          "standard output is a pipe, whose reader would lose the lines that it has buffered if it"
              + " died. Run the reader with --exec, which commits only what it answers for; write"
              + " to a file; look with 'braid read', which commits nothing; or give --accept-loss");
    }
    out.beginLine(cluster.json);
    return new OutputSink(out, cluster.json);
  }

  /** The options that describe a new group do nothing to one that exists. */
  private void noteIgnoredOptions(Braid braid) {
    boolean fromGiven = spec.commandLine().getParseResult().hasMatchedOption("--from");
    if (!fromGiven && !relaxed) {
      return;
    }
    try (Admin admin = braid.admin()) {
      Snapshot now = Snapshot.take(admin);
      Optional<GroupInfo> existing =
          now.topics(null).stream()
              .filter(it -> it.name().equals(topic))
              .flatMap(now::groupsOf)
              .filter(it -> it.name().equals(group))
              .findAny();
      String nothing = " did nothing, because group " + group + " exists already";
      if (fromGiven && existing.isPresent()) {
        cluster.warn("--from" + nothing + ". It goes on from its place; 'group seek' moves that");
      }
      if (relaxed && existing.filter(it -> it.settings().strict()).isPresent()) {
        cluster.warn("--relaxed" + nothing + ", and is strict");
      }
    }
  }
}
