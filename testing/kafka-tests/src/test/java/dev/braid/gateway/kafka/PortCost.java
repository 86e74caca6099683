package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Three producers send to three nodes at a fixed rate, natively and through the port in turn. A
 * send's latency runs from when it was due until its acknowledgement. With {@code READERS} set, it
 * runs until a worker has it, or a Kafka consumer: of a copy, or of a Kafka broker behind a bridge.
 */
public final class PortCost {
  private static final int NODES = 3;
  private static final int ROUNDS = 3;
  private static final int WARM_UP_ROUNDS = 2;
  private static final int SECONDS = 5;

  interface Sender extends Function<Message, CompletableFuture<?>> {}

  private final KafkaCluster cluster = KafkaCluster.forConsumers(NODES, false);
  private final StockBroker broker = new StockBroker(cluster);

  /** The copier, the bridge and Kafka, if they run. */
  private final List<Program> helpers = new ArrayList<>();

  private final Random random = new Random(1);

  private PortCost() {}

  public static void main(String[] loads) throws Exception {
    new PortCost().run(loads);
  }

  private void run(String[] loads) throws Exception {
    cluster.start("PortCost");
    try (Braid braid = Braid.builder().seeds(cluster.processes.seeds()).build()) {
      var ways = System.getenv("READERS") == null ? producers(braid) : readers(braid);
      for (int round = 0; round < 2 * WARM_UP_ROUNDS; round++) {
        ways.values().forEach(senders -> measure(senders, 100, 5_000));
      }
      for (String load : loads) {
        int bytes = Integer.parseInt(load.split(":", 2)[0]);
        int perSecond = Integer.parseInt(load.split(":", 2)[1]);
        for (int round = -WARM_UP_ROUNDS; round < ROUNDS; round++) {
          for (var way : ways.entrySet()) {
            String result = measure(way.getValue(), bytes, perSecond);
            if (round >= 0) {
              System.out.printf("%7d B %6d/s %-6s %s%n", bytes, perSecond, way.getKey(), result);
            }
          }
        }
      }
    } finally {
      helpers.forEach(Program::close);
      if (broker.admin != null) {
        broker.afterAll(null);
      }
      cluster.afterAll(null);
    }
  }

  private Map<String, List<Sender>> producers(Braid braid) {
    String topic = cluster.newTopic(12);
    Map<String, List<Sender>> ways = new LinkedHashMap<>();
    ways.put("native", nodes().mapToObj(_ -> own(braid.producer(topic))).toList());
    ways.put("kafka", nodes().mapToObj(node -> kafka(node, topic)).toList());
    return ways;
  }

  private Map<String, List<Sender>> readers(Braid braid) throws Exception {
    Readers readers = new Readers(cluster, braid);
    String plain = cluster.newTopic(12);
    String copied = cluster.newTopic(12);
    readers.startWorker(plain);
    String bridged = cluster.newTopic(12);
    broker.beforeAll(null);
    helpers.add(broker.process);
    helpers.add(readers.startConsumer(broker, copied));
    helpers.add(readers.startBridge(broker, bridged));
    Map<String, List<Sender>> ways = new LinkedHashMap<>();
    ways.put("native", nodes().mapToObj(_ -> readers.senderTo(plain)).toList());
    ways.put("kafka", nodes().mapToObj(_ -> readers.senderTo(copied)).toList());
    ways.put("bridge", nodes().mapToObj(_ -> readers.senderTo(bridged)).toList());
    return ways;
  }

  private static IntStream nodes() {
    return IntStream.rangeClosed(1, NODES);
  }

  private static Sender own(Producer producer) {
    return producer::send;
  }

  /** With no linger, which would be the client's own delay. */
  private Sender kafka(int node, String topic) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", cluster.port(node).toString(), "linger.ms", 0);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
    return message -> {
      var record = new ProducerRecord<>(topic, message.key(), message.value());
      record.headers().add(MessageBuilder.SUB_KEY_HEADER, message.subKey().getBytes(UTF_8));
      CompletableFuture<Void> saved = new CompletableFuture<>();
      var _ =
          producer.send(
              record,
              (_, error) -> {
                var _ = error == null ? saved.complete(null) : saved.completeExceptionally(error);
              });
      return saved;
    };
  }

  private String measure(List<Sender> senders, int bytes, int perSecond) {
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    List<CompletableFuture<Long>> waits = new ArrayList<>();
    long cpuBefore = nodesCpuNanos();
    long helpersBefore = helpersCpuNanos();
    long start = System.nanoTime();
    for (int i = 0; i < SECONDS * perSecond; i++) {
      long due = start + i * 1_000_000_000L / perSecond;
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(Math.max(due - System.nanoTime(), 200_000));
      }
      String merchant = "merchant-" + (int) Math.exp(random.nextDouble(10)); // A few are busy.
      Message message = Message.of(merchant, "order-" + random.nextInt(100_000), value);
      waits.add(senders.get(i % NODES).apply(message).thenApply(_ -> System.nanoTime() - due));
    }
    long[] nanos = waits.stream().mapToLong(CompletableFuture::join).toArray();
    double cpuMicros = (nodesCpuNanos() - cpuBefore) / 1e3 / nanos.length;
    double helpersMicros = (helpersCpuNanos() - helpersBefore) / 1e3 / nanos.length;
    Arrays.sort(nanos);
    return "median %6.1f ms  p99 %6.1f ms  CPU for a message: nodes' %8.1f us, others' %8.1f us"
        .formatted(
            nanos[nanos.length / 2] / 1e6,
            nanos[nanos.length * 99 / 100] / 1e6,
            cpuMicros,
            helpersMicros);
  }

  private long helpersCpuNanos() {
    return helpers.stream().mapToLong(Program::cpuNanos).sum();
  }

  private long nodesCpuNanos() {
    return cluster.processes.nodes().stream()
        .map(node -> node.process().orElseThrow().info().totalCpuDuration().orElseThrow())
        .mapToLong(it -> it.toNanos())
        .sum();
  }
}
