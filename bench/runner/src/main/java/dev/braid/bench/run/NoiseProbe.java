package dev.braid.bench.run;

import dev.braid.bench.history.Json;
import dev.braid.bench.history.Noise;
import dev.braid.bench.history.Time;
import dev.braid.bench.load.RunClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A small process that measures the machine beside a run, and prints its {@link Noise}. */
public final class NoiseProbe {
  private static final String PREFIX = "noise ";
  private static final long SLEEP = 2 * Time.MILLISECOND;
  private static final long BETWEEN_PROBES = 20 * Time.MILLISECOND;
  private static final int ECHO_TIMEOUT_MILLIS = 500;

  /** In the first line of {@code /proc/stat}, the last of the counters that add up to all time. */
  private static final int STEAL = 7;

  private interface Probe {
    void run() throws IOException;
  }

  private NoiseProbe() {}

  /**
   * Returns a list that grows by a sample a second until the producers stop.
   *
   * @param addresses this machine's and another's, to echo between over UDP; or none
   */
  static List<Noise> start(
      Workspace workspace, RunClock clock, double seconds, List<String> addresses) {
    List<Noise> samples = new CopyOnWriteArrayList<>();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xmx32m",
                NoiseProbe.class.getName()));
    Stream.of(clock.origin(), seconds, workspace.root().resolve("noise"))
        .forEach(it -> arguments.add(it.toString()));
    arguments.addAll(addresses);
    workspace.java(
        "noise",
        arguments,
        line ->
            line.startsWith(PREFIX)
                && samples.add(Json.read(line.substring(PREFIX.length()), Noise.class)));
    return samples;
  }

  /** Takes the clock's origin, the run's seconds, a file to fsync, and perhaps two addresses. */
  public static void main(String[] args) throws IOException {
    RunClock clock = new RunClock(Long.parseLong(args[0]));
    FileChannel file =
        FileChannel.open(Path.of(args[2]), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    ByteBuffer block = ByteBuffer.allocate(512);
    AtomicLong sleep = repeat(0, () -> Time.sleep(SLEEP));
    AtomicLong fsync =
        repeat(
            BETWEEN_PROBES,
            () -> {
              file.write(block.clear());
              file.force(false);
            });
    AtomicLong echo = args.length > 3 ? echo(address(args[3]), address(args[4])) : new AtomicLong();
    long[] before = cpuTicks();
    // The second before the run warms this code up, and is not printed.
    for (int second = -1; second < Double.parseDouble(args[1]); second++) {
      clock.sleepUntil((second + 1) * Time.SECOND);
      long[] now = cpuTicks();
      long all = LongStream.of(now).sum() - LongStream.of(before).sum();
      double stolen = (double) (now[STEAL] - before[STEAL]) / Math.max(1, all);
      String line =
          Json.write(
              new Noise(
                  second,
                  stolen,
                  Math.max(0, takeMillis(sleep) - SLEEP / 1e6),
                  takeMillis(fsync),
                  takeMillis(echo)));
      System.out.print(second < 0 ? "" : PREFIX + line + "\n");
      before = now;
    }
  }

  private static double takeMillis(AtomicLong nanos) {
    return nanos.getAndSet(0) / 1e6;
  }

  /** Runs a probe for ever, and keeps the longest time that it took. */
  private static AtomicLong repeat(long pause, Probe probe) {
    AtomicLong longest = new AtomicLong();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              for (; ; Time.sleep(pause)) {
                long began = System.nanoTime();
                try {
                  probe.run();
                } catch (SocketTimeoutException lost) {
                  // A lost packet counts as the time that was spent waiting for it.
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
                longest.accumulateAndGet(System.nanoTime() - began, Math::max);
              }
            });
    return longest;
  }

  private static AtomicLong echo(InetSocketAddress own, InetSocketAddress other)
      throws IOException {
    DatagramSocket server = new DatagramSocket(own.getPort());
    repeat(
        0,
        () -> {
          DatagramPacket packet = new DatagramPacket(new byte[1], 1);
          server.receive(packet);
          server.send(packet);
        });
    return repeat(
        BETWEEN_PROBES,
        () -> {
          // A new socket each time, so that a late answer cannot pass for the next one.
          try (DatagramSocket client = new DatagramSocket()) {
            client.setSoTimeout(ECHO_TIMEOUT_MILLIS);
            client.send(new DatagramPacket(new byte[1], 1, other));
            client.receive(new DatagramPacket(new byte[1], 1));
          }
        });
  }

  private static InetSocketAddress address(String hostAndPort) {
    URI uri = URI.create("udp://" + hostAndPort);
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }

  private static long[] cpuTicks() {
    return counters("/proc/stat", "cpu ", STEAL + 1).orElseGet(() -> new long[STEAL + 1]);
  }

  /** How many packets the loopback interface has carried, or null where the system does not say. */
  static Long loopbackPackets() {
    return counters("/proc/net/dev", "lo:", 2).map(counters -> counters[1]).orElse(null);
  }

  private static Optional<long[]> counters(String file, String label, int count) {
    try (Stream<String> lines = Files.lines(Path.of(file))) {
      return lines
          .map(String::strip)
          .filter(line -> line.startsWith(label))
          .findFirst()
          .map(
              line ->
                  Stream.of(line.substring(label.length()).strip().split(" +"))
                      .limit(count)
                      .mapToLong(Long::parseLong)
                      .toArray());
    } catch (IOException notLinux) {
      return Optional.empty();
    }
  }
}
