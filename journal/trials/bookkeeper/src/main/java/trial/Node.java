package trial;

import io.netty.buffer.PooledByteBufAllocator;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Properties;
import org.HdrHistogram.Histogram;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeper.DigestType;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;

/**
 * One bookie plus one client. Arguments: metadata URI, port, data folder. One reply line per
 * command line.
 */
public final class Node {
  private static final byte[] PASSWORD = {};

  private final PooledByteBufAllocator allocator = PooledByteBufAllocator.DEFAULT;
  private final Histogram micros = new Histogram(600_000_000L, 3);
  private final List<BatchingLog> logs = new ArrayList<>();
  private final BookKeeper client;
  private Generator generator;
  private LedgerHandle manual;

  private Node(String uri, int port, String data) throws Exception {
    var server = load(new ServerConfiguration(), "bookie");
    server
        .setMetadataServiceUri(uri)
        .setBookiePort(port)
        .setJournalDirName(data + "/journal")
        .setLedgerDirNames(new String[] {data + "/ledgers"});
    EmbeddedServer.builder(new BookieConfiguration(server))
        .allocator(allocator)
        .build()
        .getLifecycleComponentStack()
        .start();
    client =
        BookKeeper.forConfig(load(new ClientConfiguration(), "client").setMetadataServiceUri(uri))
            .allocator(allocator)
            .build();
  }

  private static <C extends AbstractConfiguration<C>> C load(C conf, String name)
      throws IOException {
    var properties = new Properties();
    try (var in = Node.class.getResourceAsStream("/" + name + ".properties")) {
      properties.load(in);
    }
    for (String key : System.getProperties().stringPropertyNames()) {
      if (key.startsWith(name + ".")) {
        properties.put(key.substring(name.length() + 1), System.getProperty(key));
      }
    }
    properties.forEach((key, value) -> conf.setProperty((String) key, value));
    return conf;
  }

  public static void main(String[] args) throws Exception {
    try {
      var node = new Node(args[0], Integer.parseInt(args[1]), args[2]);
      System.out.println("ready");
      var in = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = in.readLine()) != null; ) {
        try {
          System.out.println(node.execute(line.split(" ")));
        } catch (Exception e) {
          System.out.println("FAILED " + e);
        }
      }
    } catch (Throwable t) {
      t.printStackTrace();
    }
    Runtime.getRuntime().halt(0);
  }

  private Object execute(String[] command) throws Exception {
    int a = command.length > 1 ? Integer.parseInt(command[1]) : 0;
    int b = command.length > 2 ? Integer.parseInt(command[2]) : 0;
    return switch (command[0]) {
      case "load" -> startLoad(a, b);
      case "stop" -> generator.running = false;
      case "sample" -> sample();
      case "takeover" -> takeOver(a, b);
      case "open" -> openLedgers(a);
      case "read" -> read(a, b);
      case "create" -> (manual = create(3)).getId();
      case "append" -> append(a);
      case "recover" -> client.openLedger(a, DigestType.CRC32C, PASSWORD).getLastAddConfirmed();
      default -> throw new IllegalArgumentException(command[0]);
    };
  }

  private LedgerHandle create(int replicas) throws Exception {
    return client.createLedger(replicas, replicas, 2, DigestType.CRC32C, PASSWORD);
  }

  private long startLoad(int ledgers, int rate) throws Exception {
    for (int i = 0; i < ledgers; i++) {
      logs.add(new BatchingLog(create(3), allocator, micros));
    }
    generator =
        new Generator(
            rate,
            new Generator.Sink() {
              @Override
              public void offer(int lane, long intendedNanos, byte[] source, int offset) {
                logs.get(lane % ledgers).offer(lane, intendedNanos, source, offset);
              }

              @Override
              public void endOfTick() {
                logs.forEach(BatchingLog::send);
              }
            });
    generator.start();
    return logs.getFirst().ledger.getId();
  }

  /**
   * Latencies since the last sample, then backlog, lost messages, entries so far and pooled direct
   * bytes in use.
   */
  private String sample() {
    Histogram copy;
    synchronized (micros) {
      copy = micros.copy();
      micros.reset();
    }
    var buffer = ByteBuffer.allocate(copy.getNeededByteBufferCapacity());
    int length = copy.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length))
        + " "
        + logs.stream().mapToLong(BatchingLog::backlog).sum()
        + " "
        + logs.stream().mapToLong(BatchingLog::lost).sum()
        + " "
        + logs.stream().mapToLong(log -> log.ledger.getLastAddConfirmed() + 1).sum()
        + " "
        + allocator.metric().usedDirectMemory();
  }

  private String takeOver(long ledgerId, int replicas) throws Exception {
    long start = System.nanoTime();
    client.openLedger(ledgerId, DigestType.CRC32C, PASSWORD);
    long recovered = System.nanoTime();
    LedgerHandle next = create(replicas);
    long created = System.nanoTime();
    next.addEntry(new byte[Generator.MESSAGE_BYTES]);
    long end = System.nanoTime();
    return "total %.1f ms = fence and recover %.1f + create %.1f + first commit %.1f"
        .formatted(
            (end - start) / 1e6,
            (recovered - start) / 1e6,
            (created - recovered) / 1e6,
            (end - created) / 1e6);
  }

  private String openLedgers(int count) throws Exception {
    var millis = new double[count];
    for (int i = 0; i < count; i++) {
      long start = System.nanoTime();
      create(3).addEntry(new byte[Generator.MESSAGE_BYTES]);
      millis[i] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(millis);
    return "median %.1f ms, max %.1f ms".formatted(millis[count / 2], millis[count - 1]);
  }

  private long append(int count) throws Exception {
    for (int i = 0; i < count; i++) {
      manual.addEntry(new byte[Generator.MESSAGE_BYTES]);
    }
    return manual.getLastAddConfirmed();
  }

  /** Reads a whole ledger with the batch read API, one request at a time. */
  private String read(long ledgerId, int entriesPerRequest) throws Exception {
    LedgerHandle ledger = client.openLedgerNoRecovery(ledgerId, DigestType.CRC32C, PASSWORD);
    long last = ledger.getLastAddConfirmed();
    long next = 0;
    long bytes = 0;
    long start = System.nanoTime();
    while (next <= last) {
      int count = (int) Math.min(entriesPerRequest, last - next + 1);
      try (var entries = ledger.batchReadAsync(next, count, 4 << 20).get()) {
        for (var entry : entries) {
          bytes += entry.getEntryBuffer().readableBytes();
          next++;
        }
      }
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    return "%d entries, %.0f MB in %.2f s: %.0f MB/s, %.0f entries/s"
        .formatted(next, bytes / 1e6, seconds, bytes / 1e6 / seconds, next / seconds);
  }
}
