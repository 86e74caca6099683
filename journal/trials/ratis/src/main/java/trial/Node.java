package trial;

import java.io.BufferedReader;
import java.io.File;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** A node process: answers each command line on stdin with one line on stdout. */
public final class Node {
  private static final int LANES = 7;

  public static void main(String[] args) throws Exception {
    int node = Integer.parseInt(args[0]);
    int logsPerNode = args[1].equals("L1") ? LANES : 1;
    boolean dry = Boolean.getBoolean("trial.dry"); // the generator alone, to measure its CPU
    Engine engine =
        dry
            ? null
            : new Engine(
                node,
                Integer.parseInt(args[2]),
                new File(args[3]),
                logsPerNode > 1,
                log ->
                    System.err.println(
                        System.currentTimeMillis() + " n" + node + " leads log " + log));
    Histogram latency = new Histogram(3);
    Batcher[] batchers = new Batcher[logsPerNode];
    for (int i = 0; i < logsPerNode; i++) {
      int log = node + 3 * i;
      batchers[i] =
          new Batcher(
              (bytes, n) ->
                  dry ? CompletableFuture.completedFuture(null) : engine.append(log, bytes, n),
              latency);
    }
    System.out.println("up");

    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = in.readLine()) != null; ) {
      String[] command = line.split(" ");
      int n = command.length > 1 ? Integer.parseInt(command[1]) : 0;
      switch (command[0]) {
        case "open" -> {
          if (!dry) {
            engine.open(n);
            if (n % 3 == node) engine.append(n, new byte[Batcher.MESSAGE], Batcher.MESSAGE).join();
          }
          System.out.println("ok");
        }
        case "probe" ->
            engine
                .append(n, new byte[Batcher.MESSAGE], Batcher.MESSAGE)
                .thenRun(() -> System.out.println("committed"));
        case "lag" -> System.out.println(engine.followerLag(n));
        case "load" -> {
          Thread.ofPlatform().name("generator").start(() -> generate(n, batchers));
          System.out.println("ok");
        }
        case "take" ->
            System.out.println(
                Arrays.stream(batchers).mapToLong(Batcher::takeEntryCount).sum()
                    + " "
                    + take(latency));
        default -> throw new IllegalArgumentException(line);
      }
    }
    Runtime.getRuntime().halt(0);
  }

  private static void generate(int rate, Batcher[] batchers) {
    SplittableRandom random = new SplittableRandom();
    byte[] noise = new byte[1 << 20];
    random.nextBytes(noise);
    long next = System.nanoTime();
    while (true) {
      for (long now = System.nanoTime();
          next <= now;
          next += Math.round(random.nextExponential() * 1e9 / rate)) {
        int lane = random.nextInt(LANES);
        int offset = random.nextInt(noise.length - Batcher.MESSAGE);
        if (!batchers[lane % batchers.length].offer(lane, noise, offset, next)) break;
      }
      for (Batcher batcher : batchers) batcher.flush();
      LockSupport.parkNanos(1_000_000);
    }
  }

  private static String take(Histogram latency) {
    Histogram copy;
    synchronized (latency) {
      copy = latency.copy();
      latency.reset();
    }
    ByteBuffer buffer = ByteBuffer.allocate(copy.getNeededByteBufferCapacity());
    int length = copy.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }
}
