import com.sun.management.OperatingSystemMXBean;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.lang.management.ManagementFactory;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Times one worker that drains a backlog with a handler that only counts. Run it as {@code java -cp
 * 'lib/*' HandlerStyles.java SEEDS 20,10000,1000000 one,batch,async,async-batch,threads}.
 */
class HandlerStyles {
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);
  private static final int ROUNDS = 3;

  public static void main(String[] args) throws InterruptedException {
    try (Braid braid = Braid.connect(args[0])) {
      for (String size : args[1].split(",")) {
        int bytes = Integer.parseInt(size);
        int count = Math.min(1_500_000, 400_000_000 / bytes);
        fill(braid, "size-" + size, bytes, count);
        for (String style : args[2].split(",")) {
          System.out.printf("%8d B %-12s", bytes, style);
          for (int round = 0; round < ROUNDS; round++) {
            time(braid, "size-" + size, style, count);
          }
          System.out.println();
        }
      }
    }
  }

  private static void fill(Braid braid, String topic, int bytes, int count) {
    if (braid.admin().cluster().topics().stream().anyMatch(it -> it.name().equals(topic))) {
      return;
    }
    braid.admin().createTopic(topic, 4, TopicSettings.DEFAULT);
    braid.admin().ensureGroup(topic, "keeps-the-backlog", GroupSettings.DEFAULT);
    Random random = new Random(1);
    byte[] value = new byte[bytes];
    random.nextBytes(value);
    try (Producer producer = braid.producer(topic)) {
      for (int i = 0; i < count; i++) {
        int key = (int) (60_000 * Math.pow(random.nextDouble(), 4));
        producer.send(Message.of("merchant-" + key, "order-" + (i / 100 + i % 7), value));
      }
      producer.flush();
    }
  }

  private static void time(Braid braid, String topic, String style, int count)
      throws InterruptedException {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    String group = "g" + System.nanoTime();
    LongAdder handled = new LongAdder();
    try (Worker _ = start(braid, topic, group, style, handled)) {
      awaitCount(handled, 1);
      long began = System.nanoTime();
      long cpu = system.getProcessCpuTime();
      awaitCount(handled, count);
      System.out.printf(
          " | %,10.0f a second, %8.2f us",
          count * 1e9 / (System.nanoTime() - began),
          (system.getProcessCpuTime() - cpu) / 1e3 / count);
    }
    braid.admin().deleteGroup(topic, group);
  }

  private static void awaitCount(LongAdder handled, int count) throws InterruptedException {
    while (handled.sum() < count) {
      Thread.sleep(2);
    }
  }

  private static Worker start(
      Braid braid, String topic, String group, String style, LongAdder handled) {
    WorkerOptions serial = WorkerOptions.DEFAULT;
    WorkerOptions parallel = serial.withConcurrency(64);
    return switch (style) {
      case "one" -> braid.worker(topic, group, _ -> handled.increment());
      case "threads" -> braid.worker(topic, group, parallel, _ -> handled.increment());
      case "batch" -> braid.batchWorker(topic, group, serial, all -> handled.add(all.size()));
      case "async" -> braid.asyncWorker(topic, group, parallel, _ -> count(handled, 1));
      case "async-batch" ->
          braid.asyncBatchWorker(topic, group, parallel, all -> count(handled, all.size()));
      default -> throw new IllegalArgumentException("there is no style " + style);
    };
  }

  private static CompletableFuture<Void> count(LongAdder handled, int messages) {
    handled.add(messages);
    return DONE;
  }
}
