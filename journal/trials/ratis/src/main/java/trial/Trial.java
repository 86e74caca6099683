package trial;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/** Starts three nodes and runs one scenario. Arguments: see run.sh. */
public final class Trial {
  private static final long WARM_UP_MS = Long.getLong("warm", 12_000);
  private static final long MEASURE_MS = Long.getLong("measure", 10_000);
  private final Process[] nodes = new Process[3];

  public static void main(String[] args) throws Exception {
    Trial trial = new Trial();
    Runtime.getRuntime().addShutdownHook(new Thread(trial::stop));
    System.out.println("== " + String.join(" ", Arrays.copyOfRange(args, 3, args.length)));
    trial.start(
        Path.of(args[0]),
        Path.of(args[1]),
        args[2],
        args[4],
        List.of(args).subList(6, args.length));
    for (int n = 0; n < 3; n++) trial.send(n, "load " + args[5]);
    for (int n = 0; n < 3; n++) trial.reply(n);
    Thread.sleep(WARM_UP_MS);
    trial.take(0, 1, 2);
    switch (args[3]) {
      case "steady" -> trial.steady();
      case "pause" -> trial.pause();
      case "failover" -> {
        trial.openLogs();
        trial.failover();
      }
      default -> throw new IllegalArgumentException(args[3]);
    }
    System.exit(0);
  }

  private void start(Path data, Path logs, String port, String layout, List<String> jvmOptions)
      throws IOException {
    for (int n = 0; n < 3; n++) {
      List<String> command =
          new ArrayList<>(
              List.of(
                  System.getProperty("java.home") + "/bin/java",
                  "-Xmx1g",
                  "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                  "-cp",
                  System.getProperty("java.class.path")));
      command.addAll(jvmOptions);
      command.addAll(
          List.of(Node.class.getName(), "" + n, layout, port, data.resolve("n" + n).toString()));
      nodes[n] =
          new ProcessBuilder(command)
              .redirectError(logs.resolve("n" + n + ".log").toFile())
              .start();
    }
    for (int n = 0; n < 3; n++) reply(n);
    int count = layout.equals("L1") ? 21 : 3;
    // Every node first opens the logs it follows, then waits for its own to commit.
    for (int log = 0; log < count; log++)
      for (int n = 0; n < 3; n++) if (log % 3 != n) send(n, "open " + log);
    for (int log = 0; log < count; log++) send(log % 3, "open " + log);
    for (int log = 0; log < count; log++) for (int n = 0; n < 3; n++) reply(n);
  }

  private void steady() throws Exception {
    long start = System.nanoTime();
    double cpu = -cpuSeconds();
    long written = -field(Path.of("/proc/vmstat"), "pgpgout");
    Thread.sleep(MEASURE_MS);
    cpu += cpuSeconds();
    written += field(Path.of("/proc/vmstat"), "pgpgout");
    Sample s = take(0, 1, 2);
    double seconds = (System.nanoTime() - start) / 1e9;
    long messages = s.latency.getTotalCount();
    System.out.printf(
        "%s | per node: %.0f msg/s, %.0f entries/s, RSS %d MiB, %d threads"
            + " | all: %.2f cores, %.2f CPU s/M msg, disk %.0f MB/s%n",
        s,
        messages / seconds / 3,
        s.entries / seconds / 3,
        sum("status", "VmRSS:") / 3 / 1024,
        sum("status", "Threads:") / 3,
        cpu / seconds,
        cpu * 1e6 / messages,
        written * 1024 / seconds / 1e6);
  }

  private void pause() throws Exception {
    Thread.sleep(2000);
    System.out.println("before:   " + take(0, 1));
    signal("-STOP");
    Thread.sleep(5000);
    System.out.println("stopped:  " + take(0, 1));
    signal("-CONT");
    long start = System.nanoTime();
    while (millisSince(start) < 12_000 && !(caughtUp(0) && caughtUp(1))) Thread.sleep(50);
    System.out.printf(
        "catch-up: %s (%.0f ms, caught up: %b)%n",
        take(0, 1), millisSince(start), caughtUp(0) && caughtUp(1));
    Thread.sleep(3000);
    System.out.println("after:    " + take(0, 1));
  }

  private boolean caughtUp(int n) throws IOException {
    send(n, "lag " + n);
    long lag = Long.parseLong(reply(n));
    return lag >= 0 && lag < 20;
  }

  private void openLogs() throws IOException {
    double[] times = new double[20];
    for (int i = 0; i < times.length; i++) {
      long start = System.nanoTime();
      for (int n = 0; n < 3; n++) send(n, "open " + (100 + i));
      for (int n = 0; n < 3; n++) reply(n);
      times[i] = millisSince(start);
    }
    Arrays.sort(times);
    System.out.printf(
        "open + first commit: median %.0f ms, min %.0f, max %.0f%n",
        (times[9] + times[10]) / 2, times[0], times[19]);
  }

  private void failover() {
    long start = System.nanoTime();
    nodes[2].destroyForcibly();
    send(0, "probe 2");
    send(1, "probe 2");
    CompletableFuture<Void> committed = new CompletableFuture<>();
    for (int n : new int[] {0, 1}) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () ->
                  nodes[n]
                      .inputReader()
                      .lines()
                      .findFirst()
                      .ifPresent(l -> committed.complete(null)));
    }
    committed.join();
    System.out.printf("kill -9 to next commit: %.0f ms%n", millisSince(start));
  }

  private record Sample(Histogram latency, long entries) {
    @Override
    public String toString() {
      return String.format(
          "p50 %.1f p99 %.1f p99.9 %.1f max %.1f ms",
          latency.getValueAtPercentile(50) / 1e3,
          latency.getValueAtPercentile(99) / 1e3,
          latency.getValueAtPercentile(99.9) / 1e3,
          latency.getMaxValue() / 1e3);
    }
  }

  private Sample take(int... from) throws Exception {
    Histogram all = new Histogram(3);
    long entries = 0;
    for (int n : from) send(n, "take");
    for (int n : from) {
      String[] fields = reply(n).split(" ");
      entries += Long.parseLong(fields[0]);
      all.add(
          Histogram.decodeFromCompressedByteBuffer(
              ByteBuffer.wrap(Base64.getDecoder().decode(fields[1])), 0));
    }
    return new Sample(all, entries);
  }

  private double cpuSeconds() {
    return Arrays.stream(nodes)
        .mapToDouble(p -> p.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .sum();
  }

  private long sum(String procFile, String key) throws IOException {
    long total = 0;
    for (Process p : nodes) total += field(Path.of("/proc", "" + p.pid(), procFile), key);
    return total;
  }

  private static long field(Path file, String key) throws IOException {
    String line =
        Files.readAllLines(file).stream().filter(l -> l.startsWith(key)).findFirst().orElseThrow();
    return Long.parseLong(line.split("\\s+")[1]);
  }

  private void signal(String signal) throws Exception {
    new ProcessBuilder("sh", "-c", "kill " + signal + " " + nodes[2].pid()).start().waitFor();
  }

  private void send(int n, String command) {
    new PrintStream(nodes[n].getOutputStream(), true).println(command);
  }

  private String reply(int n) throws IOException {
    String line = nodes[n].inputReader().readLine();
    if (line == null) throw new IOException("node " + n + " exited");
    return line;
  }

  private void stop() {
    for (Process p : nodes) if (p != null) p.toHandle().destroyForcibly();
    for (Process p : nodes) if (p != null) p.onExit().join();
  }

  private static double millisSince(long start) {
    return (System.nanoTime() - start) / 1e6;
  }
}
