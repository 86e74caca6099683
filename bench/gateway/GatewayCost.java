import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One producer and one worker in each language carry the same steady load. Times run from when a
 * message was due, and leave out the first fifth. The programs named load do the same for the other
 * languages. Round 0 warms the nodes up, and is not printed.
 */
public final class GatewayCost {
  private record Load(String topic, int bytes, int rate, int count) {}

  private GatewayCost() {}

  public static void main(String[] args) throws Exception {
    Path work = Path.of(args[0]);
    Launch launch = Launch.DEFAULT.withSettings(Map.of("grpc", "on"));
    try (var cluster = LocalCluster.found(work.resolve("nodes"), 3, launch);
        Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
      System.out.println("load client: receipt p50 p99, delivery p50 p99 (ms); the nodes' CPU");
      for (int round = 0; round <= Integer.parseInt(args[1]); round++) {
        for (String shape : List.of(args).subList(3, args.length)) {
          int[] numbers = Arrays.stream(shape.split("@")).mapToInt(Integer::parseInt).toArray();
          var load =
              new Load("pay", numbers[0], numbers[1], numbers[1] * Integer.parseInt(args[2]));
          for (String client : List.of("java", "python", "typescript")) {
            braid.admin().createTopic(load.topic, 6, TopicSettings.DEFAULT);
            long before = cpuMillis(cluster);
            String times =
                client.equals("java") ? run(braid, load) : run(client, work, cluster, load);
            long micros = (cpuMillis(cluster) - before) * 1_000 / load.count;
            braid.admin().deleteTopic(load.topic);
            if (round > 0) {
              System.out.printf("%s %s: %s; %d us a message%n", shape, client, times, micros);
            }
          }
        }
      }
    }
  }

  private static long cpuMillis(LocalCluster cluster) {
    return cluster.nodes().stream()
        .map(node -> node.process().orElseThrow().info().totalCpuDuration().orElseThrow())
        .mapToLong(cpu -> cpu.toMillis())
        .sum();
  }

  private static String run(String client, Path work, LocalCluster cluster, Load load)
      throws Exception {
    var command =
        new ArrayList<>(
            client.equals("python") ? List.of("./python", "load.py") : List.of("node", "load.js"));
    command.add(
        cluster.addressesOf("grpc").stream()
            .map(Address::toString)
            .collect(Collectors.joining(",")));
    command.addAll(List.of(load.topic, "" + load.bytes, "" + load.rate, "" + load.count));
    Process child =
        new ProcessBuilder(command)
            .directory(work.resolve("clients").toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (child.waitFor() != 0) {
      throw new IllegalStateException(command + " failed");
    }
    return child.inputReader().readLine();
  }

  private static String run(Braid braid, Load load) throws InterruptedException {
    long[] saved = new long[load.count];
    long[] delivered = new long[load.count];
    var first = new CountDownLatch(1);
    var all = new CountDownLatch(load.count);
    try (Producer producer = braid.producer(load.topic);
        var _ =
            braid.batchWorker(
                load.topic,
                "ledger",
                WorkerOptions.DEFAULT,
                batch -> {
                  for (Delivery it : batch) {
                    int index = ByteBuffer.wrap(it.message().value()).getInt();
                    if (index >= 0 && delivered[index] == 0) {
                      delivered[index] = System.nanoTime();
                      all.countDown();
                    }
                    first.countDown();
                  }
                })) {
      producer.send(message(-1, load));
      first.await();
      long begin = System.nanoTime();
      for (int i = 0; i < load.count; i++) {
        int index = i;
        while (System.nanoTime() - begin < dueNanos(i, load)) {
          LockSupport.parkNanos(1_000_000); // As coarse as Node's timers.
        }
        producer.send(message(i, load)).thenRun(() -> saved[index] = System.nanoTime());
      }
      producer.flush();
      all.await();
      return percentiles(saved, begin, load) + ", " + percentiles(delivered, begin, load);
    }
  }

  private static Message message(int index, Load load) {
    byte[] value = ByteBuffer.allocate(load.bytes).putInt(index).array();
    return Message.of("merchant-" + index % 100, "order-" + index, value);
  }

  private static long dueNanos(int index, Load load) {
    return index * 1_000_000_000L / load.rate;
  }

  private static String percentiles(long[] times, long begin, Load load) {
    double[] millis =
        IntStream.range(load.count / 5, load.count)
            .mapToDouble(i -> (times[i] - begin - dueNanos(i, load)) / 1e6)
            .sorted()
            .toArray();
    return String.format(
        Locale.ROOT, "%.1f %.1f", millis[millis.length / 2], millis[millis.length * 99 / 100]);
  }
}
