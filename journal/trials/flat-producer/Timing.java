import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;

/**
 * Times producers on a running cluster, through the public API. Arguments: seeds, then any of
 * plain:BYTES:COUNT, named:BYTES:COUNT, virtual:THREADS, platform:THREADS, locked:THREADS and
 * thin:PRODUCERS:RATE.
 */
public class Timing {
  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final String TOPIC = "timing";
  static Braid braid;

  public static void main(String[] args) throws Exception {
    braid = Braid.connect(args[0]);
    for (String spec : Arrays.asList(args).subList(1, args.length)) {
      braid.admin().createTopic(TOPIC, 48, TopicSettings.DEFAULT);
      String[] parts = spec.split(":");
      int a = Integer.parseInt(parts[1]);
      switch (parts[0]) {
        case "plain", "named" -> flatOut(spec, a, Integer.parseInt(parts[2]));
        case "thin" -> thin(spec, a, Integer.parseInt(parts[2]));
        default -> crowd(spec, a);
      }
      braid.admin().deleteTopic(TOPIC);
    }
    braid.close();
  }

  static Message[] messages(int bytes) {
    byte[] value = new byte[bytes];
    new Random(1).nextBytes(value);
    Message[] messages = new Message[4096];
    Arrays.setAll(messages, i -> Message.of("merchant-" + i, "order-" + 31 * i, value));
    return messages;
  }

  static void flatOut(String spec, int bytes, int count) {
    Message[] messages = messages(bytes);
    try (Producer plain = braid.producer(TOPIC);
        NamedProducer named = braid.namedProducer(TOPIC, "outbox")) {
      plain.ready().join();
      boolean isNamed = spec.startsWith("named");
      time(
          spec,
          count,
          () -> {
            CompletableFuture<?> last = null;
            for (int i = 0; i < count; i++) {
              last = isNamed ? named.send(i, messages[i & 4095]) : plain.send(messages[i & 4095]);
            }
            plain.flush();
            named.flush();
            last.join();
          });
    }
  }

  /** 10,000 messages of 10 kB are three times the buffer. */
  static void crowd(String spec, int threads) {
    Message[] messages = messages(10_000);
    var kind = spec.startsWith("platform") ? Thread.ofPlatform() : Thread.ofVirtual();
    Queue<CompletableFuture<?>> sent = new ConcurrentLinkedQueue<>();
    try (Producer producer = braid.producer(TOPIC)) {
      producer.ready().join();
      IntConsumer sender =
          first -> {
            for (int i = first; i < 10_000; i += threads) {
              synchronized (spec.startsWith("locked") ? producer : new Object()) {
                sent.add(producer.send(messages[i & 4095]));
              }
            }
          };
      time(
          spec,
          10_000,
          () -> {
            try (var pool = Executors.newThreadPerTaskExecutor(kind.factory())) {
              for (int i = 0; i < threads; i++) {
                int first = i;
                pool.execute(() -> sender.accept(first));
              }
            }
            if (sent.stream().map(CompletableFuture::join).toList().size() != 10_000) {
              throw new IllegalStateException("some sends were refused");
            }
          });
    }
  }

  static void thin(String spec, int count, int rate) {
    Message[] messages = messages(256);
    Producer[] producers = new Producer[count];
    Arrays.setAll(producers, i -> braid.producer(TOPIC));
    Arrays.stream(producers).forEach(it -> it.send(messages[0]).join());
    Random random = new Random(2);
    Runnable fiveSeconds =
        () -> {
          long start = System.nanoTime();
          for (int i = 0; i < 5 * rate; i++) {
            long early = start + i * 1_000_000_000L / rate - System.nanoTime();
            LockSupport.parkNanos(early > 0 ? Math.max(early, 1_000_000) : 0);
            producers[random.nextInt(count)].send(messages[i & 4095]);
          }
          Arrays.stream(producers).forEach(Producer::flush);
        };
    fiveSeconds.run();
    time(spec, 5 * rate, fiveSeconds);
    Arrays.stream(producers).forEach(Producer::close);
  }

  static void time(String spec, int count, Runnable work) {
    long loop =
        Thread.getAllStackTraces().keySet().stream()
            .filter(it -> it.getName().startsWith("braid-0"))
            .findAny()
            .orElseThrow()
            .threadId();
    long loopNanos = THREADS.getThreadCpuTime(loop);
    long callerNanos = THREADS.getCurrentThreadCpuTime();
    long bytes = THREADS.getTotalThreadAllocatedBytes();
    long start = System.nanoTime();
    work.run();
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.printf(
        "%-22s %6.2f s %9.0f a second; each: loop %7.2f us, caller %7.2f us, %8d bytes%n",
        spec,
        seconds,
        count / seconds,
        (THREADS.getThreadCpuTime(loop) - loopNanos) / 1e3 / count,
        (THREADS.getCurrentThreadCpuTime() - callerNanos) / 1e3 / count,
        (THREADS.getTotalThreadAllocatedBytes() - bytes) / count);
  }
}
