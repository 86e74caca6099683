package trial;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import org.HdrHistogram.Histogram;
import trial.Cluster.Child;

/** Runs one scenario; run.sh lists them. */
public final class Trial {
  private static final int WARM_UP_MS = Integer.getInteger("warmup.ms", 12_000);

  private final Cluster cluster;
  private final Child[] nodes;

  private Trial(Cluster cluster) {
    this.cluster = cluster;
    this.nodes = cluster.nodes;
  }

  public static void main(String[] args) throws Exception {
    System.out.println("== " + String.join(" ", Arrays.copyOfRange(args, 2, args.length)));
    if (args[2].equals("generator")) {
      generatorCost(Integer.parseInt(args[3]));
      return;
    }
    try (var cluster = new Cluster(Path.of(args[0]), Path.of(args[1]))) {
      var trial = new Trial(cluster);
      switch (args[2]) {
        case "steady" ->
            trial.steady(args[3].equals("L1") ? Generator.LANES : 1, Integer.parseInt(args[4]));
        case "pause" -> trial.pause(Integer.parseInt(args[3]), Integer.parseInt(args[4]));
        case "failover" -> trial.failover();
        case "footprint" -> trial.footprint();
        case "disk" -> trial.disk(args[3], args[4].equals("up"));
        default -> throw new IllegalArgumentException(args[2]);
      }
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  private static void generatorCost(int rate) throws Exception {
    var sum = new long[1];
    var generator =
        new Generator(rate, (lane, at, source, offset) -> sum[0] += lane + at + source[offset]);
    generator.start();
    var threads = ManagementFactory.getThreadMXBean();
    Thread.sleep(1000);
    long before = threads.getThreadCpuTime(generator.threadId());
    Thread.sleep(2000);
    double seconds = (threads.getThreadCpuTime(generator.threadId()) - before) / 1e9;
    System.out.printf("%.3f CPU s per million messages%n", seconds / (2.0 * rate) * 1e6);
  }

  /** Starts the load, warms up, and returns the id of each node's first ledger. */
  private String[] warmUp(int ledgers, int rate) throws Exception {
    var ids = new String[3];
    for (int i = 0; i < 3; i++) {
      ids[i] = nodes[i].ask("load " + ledgers + " " + rate);
    }
    Thread.sleep(WARM_UP_MS / 2);
    sample(null, nodes);
    Thread.sleep(WARM_UP_MS / 2);
    sample("end of warm-up", nodes);
    return ids;
  }

  private long sample(String label, Child... from) throws Exception {
    var all = new Histogram(600_000_000L, 3);
    var sums = new long[5];
    for (Child node : from) {
      String[] reply = node.ask("sample").split(" ");
      all.add(
          Histogram.decodeFromCompressedByteBuffer(
              ByteBuffer.wrap(Base64.getDecoder().decode(reply[0])), 0));
      for (int i = 1; i < sums.length; i++) {
        sums[i] += Long.parseLong(reply[i]);
      }
    }
    if (label != null) {
      System.out.printf(
          "%s: n=%d p50=%.2f p99=%.2f p99.9=%.2f max=%.1f ms backlog=%d lost=%d entries=%d"
              + " direct/node=%d MB%n",
          label,
          all.getTotalCount(),
          all.getValueAtPercentile(50) / 1e3,
          all.getValueAtPercentile(99) / 1e3,
          all.getValueAtPercentile(99.9) / 1e3,
          all.getMaxValue() / 1e3,
          sums[1],
          sums[2],
          sums[3],
          sums[4] / from.length >> 20);
    }
    return all.getTotalCount();
  }

  private double cpuSeconds() {
    return Arrays.stream(nodes).mapToDouble(Child::cpuSeconds).sum();
  }

  /** M1 to M3, then a catch-up read of one ledger if -Dread is set. */
  private void steady(int ledgers, int rate) throws Exception {
    String[] ids = warmUp(ledgers, rate);
    double before = cpuSeconds();
    Thread.sleep(10_000);
    double cpu = cpuSeconds() - before;
    long messages = sample("MEASURED", nodes);
    System.out.printf(
        "CPU %.2f s, %.2f s per million, generator included%n", cpu, cpu / messages * 1e6);
    for (Child node : nodes) {
      System.out.println("node " + node.footprint());
      node.ask("stop");
    }
    System.out.println("ZooKeeper " + cluster.zooKeeper.footprint());
    if (Boolean.getBoolean("read")) {
      for (int pass = 0; pass < 2; pass++) {
        System.out.println("batch read: " + nodes[1].ask("read " + ids[0] + " 500"));
      }
    }
  }

  /** M4. */
  private void pause(int rate, int seconds) throws Exception {
    warmUp(1, rate);
    nodes[2].signal("STOP");
    for (int elapsed = 5; elapsed <= seconds; elapsed += 5) {
      Thread.sleep(5000);
      sample("others, stopped " + elapsed + " s", nodes[0], nodes[1]);
      System.out.println("node " + nodes[0].footprint());
    }
    nodes[2].signal("CONT");
    for (int i = 0; i < 2; i++) {
      Thread.sleep(3000);
      sample("others, 3 s window after resume", nodes[0], nodes[1]);
      sample("resumed node", nodes[2]);
    }
  }

  /** M6, then M5 without failure detection. */
  private void failover() throws Exception {
    String[] ids = warmUp(1, 5000);
    System.out.println("open: " + nodes[0].ask("open 20"));
    nodes[2].kill();
    System.out.println("takeover: " + nodes[0].ask("takeover " + ids[2] + " 3"));
    Thread.sleep(2000);
    sample("survivors", nodes[0], nodes[1]);
    if (Boolean.getBoolean("expire")) {
      Thread.sleep(10_000);
      System.out.println(
          "after session expiry, 3/3/2: " + nodes[1].ask("takeover " + ids[2] + " 3"));
      System.out.println(
          "after session expiry, 2/2/2: " + nodes[1].ask("takeover " + ids[2] + " 2"));
      sample("survivors", nodes[0], nodes[1]);
    }
  }

  private void footprint() throws Exception {
    nodes[0].ask("open 7");
    Thread.sleep(3000);
    System.out.println("idle: " + nodes[0].footprint());
    nodes[2].kill();
    Thread.sleep(11_000); // A bookie waits at boot for its old registration to expire.
    long start = System.nanoTime();
    cluster.restart(2);
    System.out.printf(
        "start %.2f s, CPU %.2f s%n", (System.nanoTime() - start) / 1e9, nodes[2].cpuSeconds());
    for (Child node : nodes) {
      node.ask("load 1 1000");
    }
    Thread.sleep(10_000);
    sample("1,000 msg/s per node", nodes);
    System.out.println("loaded: " + nodes[0].footprint());
  }

  /**
   * Entries 100 to 199 are acknowledged by nodes 0 and 1 only; node 1 then comes back without them.
   */
  private void disk(String state, boolean goodCopyUp) throws Exception {
    String id = nodes[0].ask("create");
    nodes[0].ask("append 100");
    Thread.sleep(500);
    String folder = cluster.folder(1);
    Cluster.run("cp", "-a", folder, folder + ".old");
    nodes[2].kill();
    System.out.println("last acknowledged entry: " + nodes[0].ask("append 100"));
    nodes[1].kill();
    nodes[0].kill();
    Cluster.run("rm", "-rf", folder);
    if (!state.equals("empty")) {
      Cluster.run("mv", folder + ".old", folder);
    }
    if (state.equals("old-no-cookie")) {
      Cluster.run("rm", folder + "/journal/current/VERSION");
    }
    Thread.sleep(11_000);
    if (goodCopyUp) {
      cluster.restart(0);
    }
    cluster.restart(2);
    if (!cluster.restart(1)) {
      System.out.println("node 1 refused to start");
      return;
    }
    Thread.sleep(2000);
    System.out.println("last entry after recovery: " + nodes[2].ask("recover " + id));
  }
}
