package trial;

import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/**
 * Starts a cluster and follows a plan on standard input. Lines: "lock", "unlock", "run OPTIONS",
 * "ladder OPTIONS", "quit". Outside the lock everything stays on the idle cores; inside, brokers
 * get 0-7 and clients 8-15.
 */
public final class Main {
  private static final int MAX_HOLD_SECONDS = 59;
  private static Cluster cluster;
  private static String data, lockFile, idleCores;
  private static volatile Process lock;
  private static long lockedAt;

  public static void main(String[] args) {
    try {
      data = args[0];
      lockFile = args[2];
      idleCores = args[3];
      cluster = new Cluster(Path.of(data), Path.of(args[1]), List.of(args).subList(4, args.length));
      System.out.println("brokers " + List.of(args).subList(4, args.length));
      for (String line; (line = IO.readln()) != null && !line.equals("quit"); ) step(line);
    } catch (Exception e) {
      e.printStackTrace();
    }
    System.exit(0);
  }

  private static void step(String line) throws Exception {
    Options options = new Options(List.of(line.trim().split(" +")));
    switch (options.words().getFirst()) {
      case "lock" -> lock();
      case "unlock" -> {
        Thread.sleep(700); // let the brokers delete the last topic
        unlock();
      }
      case "run" ->
          new Run(cluster, options)
              .execute(options.has("drain-unlocked") ? Main::unlock : () -> {});
      case "ladder" -> ladder(options);
      default -> System.out.println(line);
    }
  }

  /**
   * Doubles or halves the rate until the verdict changes, then bisects, while the lock's time
   * allows.
   */
  private static void ladder(Options options) throws Exception {
    int pass = 0, fail = 0, rate = options.number("rate", 15_000);
    for (int i = options.number("steps", 5);
        i > 0 && lock != null && held() < MAX_HOLD_SECONDS - 10;
        i--) {
      if (new Run(cluster, options.with("rate=" + rate)).execute(() -> {})) pass = rate;
      else fail = rate;
      rate = fail == 0 ? rate * 2 : (pass + fail) / 2;
    }
    System.out.printf("LADDER %s: passed %d, failed %d%n", options, pass, fail);
  }

  private static void lock() throws IOException {
    Process holder = new ProcessBuilder("flock", lockFile, "sh", "-c", "echo; exec cat").start();
    holder.getInputStream().read();
    lockedAt = System.nanoTime();
    lock = holder;
    pin("0-7", "8-15");
    System.out.println("LOCKED " + java.time.LocalTime.now());
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              java.util.concurrent.locks.LockSupport.parkNanos(MAX_HOLD_SECONDS * 1_000_000_000L);
              if (lock != holder) return;
              System.out.println("LOCK EXPIRED: discard the run in progress");
              release();
            });
  }

  private static void unlock() {
    if (lock != null) exec("sync", "-f", data);
    release();
  }

  private static synchronized void release() {
    if (lock == null) return;
    pin(idleCores, idleCores);
    try {
      lock.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lock = null;
    System.out.printf("UNLOCKED after %.0f s%n", held());
  }

  private static double held() {
    return (System.nanoTime() - lockedAt) / 1e9;
  }

  private static void pin(String brokerCores, String clientCores) {
    for (int pass = 0; pass < 2; pass++) { // the second pass catches threads born during the first
      for (Process p : cluster.brokers)
        if (p.isAlive()) exec("taskset", "-apc", brokerCores, "" + p.pid());
      exec("taskset", "-apc", clientCores, "" + ProcessHandle.current().pid());
    }
  }

  static double cpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  static void exec(String... command) {
    try {
      new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
