package dev.braid.server;

import static java.util.stream.Collectors.joining;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Ports;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The training run for the JDK's ahead-of-time cache (JEP 483 and 515), which {@code
 * -XX:AOTCacheOutput} records. Three nodes in this JVM, with TLS, go through what a node otherwise
 * first meets at its busiest moment: a split, a merge, a move, a backlog and a leadership transfer.
 */
public final class TrainingRun {
  private static final String TOPIC = "training";
  private static final int NODES = 3;
  private static final int WORKERS = 3;
  private static final int PRODUCERS = 16;
  private static final int QUIET_MESSAGES = 2_000;
  private static final int HOT_MESSAGES = 20_000;
  private static final Duration PAUSE = Duration.ofMillis(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Limits so low that a few seconds reach them. */
  private static final List<String> SMALL_LIMITS =
      List.of(
          "--lane-messages-per-second=4000",
          "--merge-quiet-millis=300",
          "--segment-bytes=1MiB",
          "--cache-bytes=256KiB",
          "--disk-reserve-bytes=1MiB");

  private final Braid braid;
  private final Admin admin;
  private final List<Server> nodes;
  private final List<Producer> producers = new ArrayList<>();
  private final AtomicLong handled = new AtomicLong();
  private long sent;

  private TrainingRun(Braid braid, List<Server> nodes) {
    this.braid = braid;
    this.admin = braid.admin();
    this.nodes = nodes;
  }

  /** Takes an empty directory for the nodes' data, which the caller deletes. */
  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Server.halt(failure));
    ClassLinker.linkAll(() -> {});
    Path directory = Path.of(arguments[0]);
    Authority authority = Authority.in(directory.resolve("credentials"));
    List<Address> seeds =
        Stream.generate(() -> new Address("127.0.0.1", Ports.reserve())).limit(NODES).toList();
    List<Server> nodes = new ArrayList<>();
    for (int id = 1; id <= NODES; id++) {
      nodes.add(Server.start(settings(id, seeds, directory, authority), Decorators.NONE));
    }
    Path credentials = authority.client(Authority.ADMIN);
    new TrainingRun(
            Braid.builder().seeds(seeds).credentials(credentials).timeout(TIMEOUT).build(), nodes)
        .run();
    System.exit(0);
  }

  private static ServerSettings settings(
      int id, List<Address> seeds, Path directory, Authority authority) {
    Address address = seeds.get(id - 1);
    List<String> flags = new ArrayList<>(SMALL_LIMITS);
    flags.add("--id=" + id);
    flags.add("--listen=" + address);
    flags.add("--seeds=" + seeds.stream().map(Address::toString).collect(joining(",")));
    flags.add("--format=" + NODES);
    flags.add("--machine=training-" + id);
    flags.add("--data=" + directory.resolve("node-" + id));
    flags.add("--credentials=" + authority.node(id, List.of(address.host())));
    flags.add("--access=" + authority.rules());
    return ServerSettings.read(flags, Map.of());
  }

  private void run() throws IOException {
    admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT);
    startWorkers("live");
    for (int i = 0; i < PRODUCERS; i++) {
      int connections = i % 2 == 0 ? NODES : 1; // Every other one sends through a relay.
      producers.add(
          braid.producer(TOPIC, ProducerOptions.DEFAULT.withDirectConnections(connections)));
    }
    send(QUIET_MESSAGES, QUIET_MESSAGES, 2);
    send(HOT_MESSAGES, 1, PRODUCERS);
    startWorkers("late");
    await("the backlog to be read", () -> handled.get() >= 2 * sent);
    await("a merge", () -> hasSealed(Seal.Kind.MERGE));
    nodes.getLast().close();
    send(PRODUCERS, PRODUCERS, 1);
  }

  private void startWorkers(String group) {
    IntStream.range(0, WORKERS)
        .mapToObj(_ -> braid.worker(TOPIC, group, _ -> handled.incrementAndGet()))
        .toList()
        .forEach(worker -> worker.ready().join());
  }

  private void send(int messages, int keys, int perPause) {
    for (int i = 0; i < messages; i++) {
      Message message = Message.of("key-" + i % keys, "order-" + sent++, new byte[256]);
      var _ = producers.get(i % PRODUCERS).send(message);
      if (i % perPause == 0) {
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
    producers.forEach(Producer::flush);
  }

  private boolean hasSealed(Seal.Kind kind) {
    return admin.cluster().seals().stream().anyMatch(seal -> seal.kind() == kind);
  }

  private static void await(String event, BooleanSupplier hasHappened) {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!hasHappened.getAsBoolean()) {
      if (Instant.now().isAfter(deadline)) {
        throw new IllegalStateException("timed out waiting for " + event);
      }
      LockSupport.parkNanos(PAUSE.multipliedBy(50).toNanos());
    }
  }
}
