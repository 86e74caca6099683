import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.store.Store;
import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Handler;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.history.Offsets;
import dev.braid.history.Query;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.TopicRow;
import dev.braid.view.Trace;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The three measurements of journal/archive.md. Start it with {@code bench/archive/run}. */
final class ArchiveBench {
  private static final String TOPIC = "payments";
  private static final int SALE_SECONDS = 14;

  /** Message N is of order N modulo this, until that has had its events. */
  private static final int OPEN_ORDERS = 40_000;

  private static final int EVENTS = 5;

  private final Path home;
  private final Path folder;
  private final List<Process> copiers = new CopyOnWriteArrayList<>();
  private final Archive archive =
      new Archive(
          Store.at(
              System.getenv("BRAID_ARCHIVE"),
              Optional.of(URI.create(System.getenv("AWS_ENDPOINT_URL")))),
          TOPIC);
  private String seeds = "";

  private ArchiveBench(Path home, Path folder) {
    this.home = home;
    this.folder = folder;
  }

  public static void main(String[] words) throws Exception {
    endChildrenAtExit();
    var bench = new ArchiveBench(Path.of(words[0]), Path.of(words[1]));
    switch (words[2]) {
      case "beside" ->
          bench.beside(words[3], words[4], Integer.parseInt(words[5]), words.length > 6);
      case "disaster" ->
          bench.disaster(
              Integer.parseInt(words[3]), Integer.parseInt(words[4]), Integer.parseInt(words[5]));
      case "find" -> bench.find(Integer.parseInt(words[3]));
      default -> throw new IllegalArgumentException("see bench/archive/run");
    }
    System.exit(0);
  }

  static void endChildrenAtExit() {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
  }

  /** Runs a workload, with copiers that join during its warm-up. */
  private void beside(String workload, String seed, int count, boolean faults) throws Exception {
    String report = folder + "/report.json";
    Process run =
        start(
            "bench",
            "run",
            workload,
            "--seed",
            seed,
            "--data",
            folder + "/nodes",
            "--report",
            report);
    while (seeds.isEmpty()) {
      if (run.waitFor(Duration.ofMillis(200))) {
        throw new IllegalStateException(Files.readString(folder.resolve("bench.log")));
      }
      seeds =
          run.descendants()
              .flatMap(ArchiveBench::argumentsOf)
              .filter(it -> it.startsWith("--seeds="))
              .map(it -> it.substring("--seeds=".length()))
              .findAny()
              .orElse("");
    }
    try (Braid braid = Braid.connect(seeds)) {
      Admin admin = braid.admin();
      while (admin.cachedCluster().topic(TOPIC).isEmpty()) {
        Thread.sleep(200);
      }
      startCopiers(count);
      while (admin.cachedCluster().seals().stream().noneMatch(it -> it.kind() == Seal.Kind.SPLIT)) {
        Thread.sleep(200);
      }
    }
    long saleMillis = System.currentTimeMillis() - 1_000;
    if (faults) {
      failCopiers();
    }
    run.waitFor();
    new ProcessBuilder(home + "/bench/digest", report).inheritIO().start().waitFor();
    if (count > 0) {
      printLag(saleMillis);
    }
  }

  /** Java gives none for a command as long as a node's. */
  private static Stream<String> argumentsOf(ProcessHandle process) {
    try {
      return Stream.of(
          Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")).split("\0"));
    } catch (IOException hasEnded) {
      return Stream.empty();
    }
  }

  private void failCopiers() throws Exception {
    fail(copiers.stream().map(Process::toHandle).toList());
  }

  /** Freezes one for 4 s, and then kills another. */
  static void fail(List<ProcessHandle> copiers) throws Exception {
    Thread.sleep(2_000);
    new ProcessBuilder(
            "bash", "-c", "kill -STOP $0; sleep 4; kill -CONT $0", "" + copiers.get(0).pid())
        .start()
        .waitFor();
    Thread.sleep(1_000);
    copiers.get(1).destroyForcibly();
  }

  /** For each second, the longest that a message had waited for its manifest. */
  private void printLag(long fromMillis) {
    Map<Long, Long> worst = new TreeMap<>();
    for (long number = archive.lastManifest(); number > 0; number--) {
      Manifest manifest = archive.manifest(number);
      manifest.objects().stream()
          .filter(it -> !it.spans().isEmpty() && manifest.timeMillis() >= fromMillis)
          .forEach(
              it ->
                  worst.merge(
                      manifest.timeMillis() / 1_000,
                      manifest.timeMillis() - it.oldestMillis(),
                      Math::max));
    }
    long cpu =
        copiers.stream()
            .flatMap(it -> it.info().totalCpuDuration().stream())
            .mapToLong(Duration::toSeconds)
            .sum();
    System.out.println(
        "archive behind, ms: " + worst.values() + "; live copiers' CPU: " + cpu + " s");
  }

  /** Deletes every disk in a sale, restores a new cluster, and checks what that has. */
  private void disaster(int nodes, int rate, int count) throws Exception {
    long[] acked = new long[rate * SALE_SECONDS];
    long[] ids = new long[acked.length];
    boolean[] handled = new boolean[acked.length];
    LocalCluster lost = found("lost", nodes);
    Braid braid = Braid.builder().seeds(lost.seeds()).threads(4).build();
    braid.admin().createTopic(TOPIC, 40, TopicSettings.DEFAULT);
    List<Worker> ledger =
        Stream.generate(() -> braid.worker(TOPIC, "ledger", it -> handled[numberOf(it)] = true))
            .limit(8)
            .toList();
    List<Producer> producers = Stream.generate(() -> braid.producer(TOPIC)).limit(8).toList();
    startCopiers(count);
    long began = System.currentTimeMillis();
    Executors.newVirtualThreadPerTaskExecutor()
        .submit(
            () -> {
              failCopiers();
              return null;
            });
    for (int i = 0; i < acked.length; i++) {
      int number = i;
      if (i % 100 == 0) {
        Thread.sleep(Math.max(0, began + 1_000L * i / rate - System.currentTimeMillis()));
      }
      producers
          .get(orderOf(i) % producers.size())
          .send(message(i, 256))
          .thenAccept(
              id -> {
                ids[number] = id.fingerprint();
                acked[number] = System.currentTimeMillis();
              });
    }
    long lostMillis = System.currentTimeMillis();
    lost.nodes().forEach(it -> it.process().ifPresent(ProcessHandle::destroyForcibly));
    copiers.forEach(Process::destroyForcibly);
    lost.delete();
    producers.forEach(Producer::abort);
    ledger.forEach(Worker::abort);
    System.out.println(
        "sent "
            + 1_000L * acked.length / (lostMillis - began)
            + " a second, in "
            + archive.newest().topic().listed().size()
            + " lanes");
    printLag(began);
    LocalCluster restored = found("restored", nodes);
    time("archive", "restore", TOPIC);
    check(acked, ids, handled, lostMillis);
    restored.delete();
  }

  private void check(long[] acked, long[] ids, boolean[] handled, long lostMillis)
      throws Exception {
    boolean[] kept = new boolean[acked.length];
    boolean[] given = new boolean[acked.length];
    AtomicLong wrong = new AtomicLong();
    consume(seeds, TOPIC, "check", checker(ids, kept, wrong));
    consume(seeds, TOPIC, "ledger", it -> given[numberOf(it)] = true);
    Supplier<IntStream> all = () -> IntStream.range(0, acked.length);
    System.out.printf(
        "kept %d; gaps, repeats or other IDs %d; oldest missing %d ms; ledger skipped %d, repeated"
            + " %d%n",
        all.get().filter(n -> kept[n]).count(),
        wrong.get(),
        all.get()
            .filter(n -> acked[n] > 0 && !kept[n])
            .mapToLong(n -> lostMillis - acked[n])
            .max()
            .orElse(0),
        all.get().filter(n -> kept[n] && !handled[n] && !given[n]).count(),
        all.get().filter(n -> handled[n] && given[n]).count());
  }

  /** It counts a gap, a repeat or another ID as wrong. */
  static Handler checker(long[] ids, boolean[] kept, AtomicLong wrong) {
    return it -> {
      int n = numberOf(it);
      boolean follows = n / OPEN_ORDERS % EVENTS == 0 || kept[n - OPEN_ORDERS];
      wrong.addAndGet(
          follows && !kept[n] && (ids[n] == 0 || ids[n] == it.id().fingerprint()) ? 0 : 1);
      kept[n] = true;
    };
  }

  static void consume(String seeds, String topic, String group, Handler handler)
      throws InterruptedException {
    try (Braid braid = Braid.builder().seeds(Address.parseAll(seeds)).threads(4).build()) {
      Stream.generate(() -> braid.worker(topic, group, handler))
          .limit(4)
          .forEach(it -> it.ready().join());
      GroupLag.Total lag;
      do {
        Thread.sleep(200);
        Snapshot now = Snapshot.take(braid.admin());
        lag = GroupLag.of(now, now.topic(topic), now.group(topic, group)).group();
      } while (lag.lagMessages() + lag.unansweredLanes() + lag.lagSeconds() > 0);
    }
  }

  /** Fills one lane, and looks for an order in the middle of it, with no times. */
  private void find(int messages) throws Exception {
    LocalCluster cluster = found("node", 1);
    try (Braid braid = Braid.connect(seeds)) {
      braid
          .admin()
          .createTopic(
              TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false).withRetentionBytes(1L << 30));
      startCopiers(2);
      Executors.newVirtualThreadPerTaskExecutor()
          .submit(
              () -> {
                failCopiers();
                return null;
              });
      try (Producer producer = braid.producer(TOPIC)) {
        IntStream.range(0, messages).forEach(it -> producer.send(message(it, Integer.BYTES)));
      }
      while (archive.newest().archived().stream().mapToLong(Offsets.Row::offset).sum() < messages) {
        Thread.sleep(500);
      }
      long retained = TopicRow.all(Snapshot.take(braid.admin())).getFirst().messages();
      System.out.printf(
          "%d manifests, %d indexes; the broker retains %d messages%n",
          archive.lastManifest(), archive.indexes().size(), retained);
    }
    for (int number : List.of(messages / 5, messages / 2 + 1, messages - 7)) {
      Message wanted = message(number, Integer.BYTES);
      time("read", TOPIC, "--key", wanted.key(), "--sub-key", wanted.subKey(), "--offline");
    }
    try (Braid braid = Braid.connect(seeds)) {
      Message wanted = message(messages - 7, Integer.BYTES);
      var query =
          new Query(Optional.of(wanted.key()), Optional.of(wanted.subKey()), 0, Long.MAX_VALUE);
      long began = System.nanoTime();
      Trace trace = Trace.of(braid.admin(), TOPIC, query, Duration.ofMinutes(1));
      System.out.printf(
          "%d ms: a trace of %d messages in the broker%n",
          (System.nanoTime() - began) / 1_000_000, trace.messages().size());
    }
    cluster.delete();
  }

  /** Nine orders in ten are the sale's. Half of each value is random. */
  static Message message(int number, int bytes) {
    int order = orderOf(number);
    byte[] noise = new byte[bytes / 2];
    ThreadLocalRandom.current().nextBytes(noise);
    byte[] value = ByteBuffer.wrap(Arrays.copyOf(noise, bytes)).putInt(number).array();
    return Message.of(order % 10 == 0 ? "m" + order / 10 % 1_200 : "sale", "o" + order, value);
  }

  static int orderOf(int number) {
    return number / (OPEN_ORDERS * EVENTS) * OPEN_ORDERS + number % OPEN_ORDERS;
  }

  static int numberOf(Delivery delivery) {
    return ByteBuffer.wrap(delivery.message().value()).getInt();
  }

  private LocalCluster found(String name, int nodes) {
    LocalCluster cluster = LocalCluster.found(folder.resolve(name), nodes, Launch.DEFAULT);
    seeds = cluster.seeds().stream().map(Address::toString).collect(Collectors.joining(","));
    return cluster;
  }

  private void startCopiers(int count) throws Exception {
    for (int i = 0; i < count; i++) {
      copiers.add(start("archive", "run", TOPIC));
    }
    while (count > 0
        && Files.readString(folder.resolve("archive.log")).split("INFO archiving", -1).length
            <= count) {
      if (!copiers.stream().allMatch(Process::isAlive)) {
        throw new IllegalStateException(Files.readString(folder.resolve("archive.log")));
      }
      Thread.sleep(200);
    }
  }

  private void time(String... words) throws Exception {
    long began = System.nanoTime();
    start(words).waitFor();
    String said = Files.readAllLines(folder.resolve(words[0] + ".log")).getLast();
    System.out.println((System.nanoTime() - began) / 1_000_000 + " ms: " + said);
  }

  private Process start(String... words) throws IOException {
    var builder =
        new ProcessBuilder(Stream.concat(Stream.of(home + "/braid"), Stream.of(words)).toList());
    builder.environment().remove("JAVA_OPTS");
    builder.environment().compute("BRAID_SEEDS", (_, _) -> seeds.isEmpty() ? null : seeds);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(folder.resolve(words[0] + ".log").toFile()))
        .start();
  }
}
