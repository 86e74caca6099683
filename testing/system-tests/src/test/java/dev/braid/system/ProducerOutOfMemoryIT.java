package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sub-key's messages are stored with no gaps, and every send is answered.
 *
 * <p>Trigger: another thread of the application fills its heap of 128 MB, three times over. Each
 * time it ends in an {@link OutOfMemoryError}, and 200 ms later the heap is free again. The
 * application sends nothing more of an order once a {@code send} has thrown. It is a race.
 */
@Tag("slow")
class ProducerOutOfMemoryIT {
  private static final int TRIALS = 8;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Without the full heap it is the control. */
  @ParameterizedTest(name = "the heap is filled: {0}")
  @ValueSource(booleans = {true, false})
  void aProducerGoesOnOrFailsItsSends(boolean fillHeap) throws IOException {
    cluster.start(1, Map.of());
    List<String> outcomes = new ArrayList<>();
    for (int trial = 0; trial < (fillHeap ? TRIALS : 2); trial++) {
      outcomes.add(trial("payments-" + trial, fillHeap));
      System.out.println(outcomes.getLast());
    }
    assertThat(outcomes).allMatch(it -> it.startsWith("0 gaps, 0 unanswered"));
  }

  private String trial(String topic, boolean fillHeap) throws IOException {
    cluster.admin.createTopic(topic, 1, TopicSettings.DEFAULT.withSplitting(false));
    long lane =
        cluster.admin.cluster().lanes().stream()
            .max((a, b) -> Integer.compare(a.topic(), b.topic()))
            .orElseThrow()
            .id();
    Process application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseG1GC",
                "-cp",
                System.getProperty("java.class.path"),
                Application.class.getName(),
                cluster.seeds(),
                topic,
                Boolean.toString(fillHeap))
            .redirectError(Path.of("target", "producer-memory-" + topic + ".log").toFile())
            .start();
    try {
      String answers = application.inputReader().readLine();
      List<String> gaps = gapsIn(lane);
      return gaps.size() + " gaps, " + answers + " " + gaps.stream().limit(3).toList();
    } finally {
      application.destroyForcibly();
    }
  }

  private List<String> gapsIn(long lane) {
    List<String> gaps = new ArrayList<>();
    Map<String, Integer> last = new HashMap<>();
    for (Page page = cluster.admin.readLane(lane, Range.ALL, 0);
        !page.deliveries().isEmpty();
        page = cluster.admin.readLane(lane, Range.ALL, page.to())) {
      for (Delivery it : page.deliveries()) {
        int event = Integer.parseInt(new String(it.message().value(), UTF_8));
        int before = last.getOrDefault(it.message().subKey(), -1);
        last.put(it.message().subKey(), event);
        if (event != before + 1) {
          gaps.add(it.message().subKey() + ": " + event + " follows " + before);
        }
      }
    }
    return gaps;
  }

  /** It prints what became of its sends, 10 s after the last. Their deadline is 3 s. */
  static final class Application {
    private static final int ORDERS = 200;
    private static final int MOST_SENDS = 200_000;

    private static Object[] held;

    public static void main(String[] arguments) throws InterruptedException {
      boolean fillHeap = Boolean.parseBoolean(arguments[2]);
      Producer producer =
          Braid.connect(arguments[0])
              .producer(
                  arguments[1],
                  ProducerOptions.DEFAULT
                      .withDeadline(Duration.ofSeconds(3))
                      .withMaxBlock(Duration.ZERO));
      producer.ready().exceptionally(_ -> null).join();
      CompletableFuture<?>[] sends = new CompletableFuture<?>[MOST_SENDS];
      boolean[] ended = new boolean[ORDERS];
      Thread other = Thread.ofPlatform().start(() -> runOutOfMemory(fillHeap));
      for (int i = 0; i < MOST_SENDS && other.isAlive(); i++) {
        try {
          if (!ended[i % ORDERS]) {
            byte[] event = Integer.toString(i / ORDERS).getBytes(UTF_8);
            sends[i] = producer.send(Message.of("merchant", "order-" + i % ORDERS, event));
          }
        } catch (Throwable refused) {
          ended[i % ORDERS] = true;
        }
        if (i % 10 == 0) {
          LockSupport.parkNanos(1_000_000);
        }
      }
      other.join();
      Thread.sleep(10_000);

      int unanswered = 0;
      int failed = 0;
      int saved = 0;
      for (CompletableFuture<?> it : sends) {
        unanswered += it != null && !it.isDone() ? 1 : 0;
        failed += it != null && it.isCompletedExceptionally() ? 1 : 0;
        saved += it != null && it.isDone() && !it.isCompletedExceptionally() ? 1 : 0;
      }
      System.out.printf("%d unanswered, %d failed, %d saved%n", unanswered, failed, saved);
      Runtime.getRuntime().halt(0);
    }

    private static void runOutOfMemory(boolean fillHeap) {
      for (int i = 0; i < 3; i++) {
        LockSupport.parkNanos(1_000_000_000);
        try {
          fill(fillHeap);
        } catch (OutOfMemoryError expected) {
          // The heap is free again.
        }
      }
      LockSupport.parkNanos(1_000_000_000);
    }

    private static void fill(boolean really) {
      try {
        while (really) {
          held = new Object[] {held, new byte[100]};
        }
      } finally {
        LockSupport.parkNanos(200_000_000);
        held = null;
      }
    }
  }
}
