import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * The traffic of bulk from one cheap process, with no history. Every 2 s it prints the rate and the
 * loops' CPU for a message. Arguments: seeds, messages a second, seconds, and the nodes' PIDs.
 */
public class Fat {
  public static void main(String[] args) throws Exception {
    Braid braid = Braid.builder().seeds(List.of(Address.parse(args[0]))).threads(6).build();
    braid.admin().createTopic("fat", 48, TopicSettings.DEFAULT);
    Random random = new Random(1);
    Message[] messages = new Message[4096];
    Arrays.setAll(
        messages,
        i ->
            Message.of(
                "merchant-" + random.nextInt(60_000),
                "order-" + random.nextInt(100_000_000),
                new byte[60 + random.nextInt(90)]));
    LongAdder handled = new LongAdder();
    Producer[] producers = new Producer[12];
    for (int i = 0; i < producers.length; i++) {
      producers[i] = braid.producer("fat", ProducerOptions.DEFAULT);
      producers[i].ready().join();
      braid.batchWorker("fat", "g", WorkerOptions.DEFAULT, all -> handled.add(all.size()));
    }
    Thread.sleep(1_500);
    long rate = Long.parseLong(args[1]) / producers.length;
    for (Producer producer : producers)
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                long began = System.nanoTime();
                for (long sent = 0; ; ) {
                  LockSupport.parkNanos(
                      began + (long) (1e9 * dueSeconds(1.0 * sent / rate)) - System.nanoTime());
                  for (int i = 0; i < 50; i++) {
                    producer.send(messages[(int) (sent++ & 4095)]);
                  }
                }
              });
    List<String> pids = Arrays.asList(args).subList(3, args.length);
    for (int second = 0; second < Integer.parseInt(args[2]); second += 2) {
      long count = handled.sum();
      long nanos = loopNanos(pids);
      Thread.sleep(2_000);
      count = Math.max(1, handled.sum() - count);
      if (second >= 12)
        System.out.printf("%dk/s %dns; ", count / 2_000, (loopNanos(pids) - nanos) / count);
    }
    System.out.println(
        "resends " + Arrays.stream(producers).mapToLong(it -> it.stats().resends()).sum());
    Runtime.getRuntime().halt(0);
  }

  /** The rate rises evenly for 10 s, so that no backlog forms while the nodes compile. */
  static double dueSeconds(double atFullRate) {
    return atFullRate < 5 ? Math.sqrt(20 * atFullRate) : atFullRate + 5;
  }

  static long loopNanos(List<String> pids) throws Exception {
    long sum = 0;
    for (String pid : pids) {
      try (var tasks = Files.list(Path.of("/proc", pid, "task"))) {
        for (Path task : tasks.toList()) {
          try {
            if (Files.readString(task.resolve("comm")).startsWith("braid-loop")) {
              sum += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]);
            }
          } catch (java.io.IOException ended) {
            // It was not a loop.
          }
        }
      }
    }
    return sum;
  }
}
