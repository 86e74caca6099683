package dev.braid.cli.command;

import dev.braid.client.Braid;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.view.Units;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "consume",
    description = {
      "Joins a group as a worker, and writes each message's value to standard output.",
      "With --json it writes the whole message. A message is done with once it is written."
    })
final class ConsumeCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(20);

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
      description = "Stops after writing this many messages, counting any that is delivered again.")
  long count = Long.MAX_VALUE;

  @Option(
      names = "--idle",
      paramLabel = "TIME",
      description =
          "Stops when none comes for so long, as in an outage too. It does not show that all is"
              + " read.")
  Duration idle;

  @Mixin ClusterOptions cluster;

  /** Not buffered, and not a PrintStream: progress must never pass a line that was not written. */
  private final OutputStream out = new FileOutputStream(FileDescriptor.out);

  private final CompletableFuture<Worker> self = new CompletableFuture<>();
  private volatile long lastNanos;
  private volatile boolean writing;
  private volatile IOException broken;

  @Override
  public Integer call() throws InterruptedException {
    if (count < 1) {
      throw new IllegalArgumentException("--count must be 1 or more");
    }
    // The handler fails only when its reader has gone, as after '| head', which needs no trace.
    System.setProperty("org.slf4j.simpleLogger.log." + Worker.class.getName(), "error");
    WorkerOptions options =
        WorkerOptions.DEFAULT
            .withName("braid consume, process " + ProcessHandle.current().pid())
            .withGroup(Units.parseStart(from).withStrict(!relaxed));
    try (Braid braid = cluster.connect();
        Worker worker = braid.worker(topic, group, options, this::write)) {
      self.complete(worker);
      worker.ready().join();
      Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
      lastNanos = System.nanoTime();
      CompletableFuture<Void> stopped = worker.stopped();
      while (!stopped.isDone() && broken == null && !isIdle()) {
        Thread.sleep(POLL);
      }
      if (stopped.isDone()) {
        stopped.join();
      }
    }
    if (broken != null) {
      throw new IllegalStateException("cannot write to standard output: " + broken.getMessage());
    }
    return 0;
  }

  private boolean isIdle() {
    return idle != null && !writing && System.nanoTime() - lastNanos > idle.toNanos();
  }

  private void write(Delivery delivery) throws IOException {
    byte[] text = cluster.json ? JsonMessages.write(delivery) : delivery.message().value();
    byte[] line = Arrays.copyOf(text, text.length + 1);
    line[text.length] = '\n';
    writing = true; // Waiting for a slow reader is not being idle.
    try {
      out.write(line);
    } catch (IOException e) {
      broken = e;
      throw e;
    }
    lastNanos = System.nanoTime();
    writing = false;
    if (--count == 0) {
      self.join().close();
    }
  }
}
