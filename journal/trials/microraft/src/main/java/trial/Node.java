package trial;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * One node process: engine, load generator and measurement. Talks to {@link Driver} over stdin and
 * stdout.
 */
public final class Node {
  static final int LANES = 7;
  static final long SECOND = 1_000_000_000L;
  static final int RATE = Integer.getInteger("rate", 5000),
      WARM = Integer.getInteger("warm", 12),
      MEASURE = Integer.getInteger("measure", 10),
      LOGS = System.getProperty("layout", "L2").equals("L1") ? LANES : 1;

  private final SingleThreadEventLoop loop =
      (SingleThreadEventLoop)
          new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
  private final Histogram[] perSecond = new Histogram[MEASURE];
  private final Batcher[] batchers = new Batcher[LOGS];
  private final int self;
  private final Wal wal;
  private final Engine engine;
  private volatile long measureFrom, offered;

  public static void main(String[] args) throws Exception {
    new Node(Integer.parseInt(args[0]), Path.of(args[1])).run();
  }

  static void event(String text) {
    System.out.println("event " + System.nanoTime() + " " + text);
  }

  private Node(int self, Path data) throws Exception {
    this.self = self;
    wal = new Wal(data.resolve("wal" + self), loop);
    Net net = new Net(loop, self);
    engine =
        System.getProperty("engine", "raft").equals("floor")
            ? new Floor(self, net, wal)
            : new Raft(self, loop, net, wal);
    net.connect(Integer.getInteger("port", 7300), engine);
    Arrays.setAll(perSecond, i -> new Histogram(3));
    Arrays.setAll(batchers, i -> new Batcher(engine, self + 3 * i, this::record));
  }

  private void run() throws Exception {
    Scanner driver = new Scanner(System.in);
    for (int i = 0; i < LOGS; i++) open(self + 3 * i).join();
    System.out.println("ready");
    long start = driver.nextLong();
    Thread.ofPlatform()
        .start(
            () -> { // exit with the driver
              driver.hasNext();
              Runtime.getRuntime().halt(0);
            });
    measureFrom = start + WARM * SECOND;
    Thread generator = Thread.ofPlatform().name("generator").start(() -> generate(start));

    sleepUntil(measureFrom);
    wal.syncMicros.reset();
    long cpu = -processCpu(), generatorCpu = -threadCpu(generator);
    sleepUntil(measureFrom + MEASURE * SECOND);
    cpu += processCpu();
    generatorCpu += threadCpu(generator);
    Histogram syncs = wal.syncMicros.getIntervalHistogram();
    System.out.printf(
        "info rss=%d MB threads=%d syncs/s=%d write+sync p50=%d p99=%d max=%d us%n",
        status("VmRSS") / 1024,
        status("Threads"),
        syncs.getTotalCount() / MEASURE,
        syncs.getValueAtPercentile(50),
        syncs.getValueAtPercentile(99),
        syncs.getMaxValue());
    Thread.sleep(500);
    if (self == 0 && Boolean.getBoolean("openLogs")) timeOpens();
    loop.submit(this::printHistograms).sync();
    System.out.println("done " + offered + " " + cpu + " " + generatorCpu);
  }

  private CompletableFuture<Void> open(int log) {
    var leading = new CompletableFuture<Void>();
    loop.execute(() -> engine.open(log, () -> leading.complete(null)));
    return leading;
  }

  private void timeOpens() {
    long[] nanos = new long[20];
    for (int i = 0; i < nanos.length; i++) {
      int log = 3 * (100 + i);
      long start = System.nanoTime();
      var committed = new CompletableFuture<Boolean>();
      byte[] entry = ByteBuffer.allocate(Batcher.MESSAGE_BYTES).putLong(start).array();
      loop.execute(() -> engine.open(log, () -> engine.append(log, entry, committed::complete)));
      if (!committed.join()) throw new IllegalStateException("first entry failed");
      nanos[i] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "info open and first commit: median=%.1f max=%.1f ms%n",
        (nanos[9] + nanos[10]) / 2e6, nanos[19] / 1e6);
  }

  private void generate(long start) {
    SplittableRandom random = new SplittableRandom(self);
    byte[] noise = new byte[1 << 20];
    random.nextBytes(noise);
    ByteBuffer due = ByteBuffer.allocate(1024 * Batcher.MESSAGE_BYTES);
    for (long next = start; ; ) {
      if (due.hasRemaining()) LockSupport.parkNanos(1_000_000);
      due.clear();
      int measured = 0;
      for (long now = System.nanoTime();
          next <= now && due.hasRemaining();
          next += Math.round(random.nextExponential() * SECOND / RATE)) {
        due.putLong(next)
            .put((byte) random.nextInt(LANES))
            .put(noise, random.nextInt(noise.length - 256), 256);
        if (secondOf(next) >= 0) measured++;
      }
      offered += measured;
      byte[] chunk = Arrays.copyOf(due.array(), due.position());
      if (chunk.length > 0) loop.execute(() -> arrive(chunk));
    }
  }

  private void arrive(byte[] chunk) {
    for (int at = 0; at < chunk.length; at += Batcher.MESSAGE_BYTES)
      batchers[chunk[at + 8] % LOGS].add(chunk, at);
    for (Batcher batcher : batchers) batcher.pump();
  }

  private int secondOf(long dueTime) {
    long second = Math.floorDiv(dueTime - measureFrom, SECOND);
    return second >= 0 && second < MEASURE ? (int) second : -1;
  }

  private void record(long dueTime) {
    int second = secondOf(dueTime);
    if (second >= 0) perSecond[second].recordValue((System.nanoTime() - dueTime) / 1000);
  }

  private void printHistograms() {
    for (int second = 0; second < MEASURE; second++) {
      ByteBuffer bytes =
          ByteBuffer.allocate(perSecond[second].getNeededByteBufferCapacity() + 1024);
      int length = perSecond[second].encodeIntoCompressedByteBuffer(bytes);
      System.out.println(
          "histogram "
              + second
              + " "
              + Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length)));
    }
  }

  static void sleepUntil(long nanoTime) {
    while (System.nanoTime() < nanoTime) LockSupport.parkNanos(nanoTime - System.nanoTime());
  }

  private static long processCpu() {
    return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  private static long threadCpu(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  private static long status(String field) throws Exception {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }
}
