package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sub-key's messages are stored in the order of their sends, with no gaps.
 *
 * <p>Trigger: a producer starts during an outage and buffers its sends. When its first map comes,
 * only 3 MB of the heap are free. A moment later there is room again, and an order's second event
 * is sent. Both events are retried as the Javadoc says.
 */
@Tag("slow")
class OutOfMemoryAtTheFirstMapIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Without the full heap it is the control. */
  @ParameterizedTest(name = "the heap is filled: {0}")
  @ValueSource(booleans = {true, false})
  void noEventOvertakesOneThatWaitedForTheMap(boolean fillHeap) throws IOException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    Process application = startApplication(fillHeap);
    try {
      BufferedReader said = application.inputReader();
      assertThat(said.readLine()).isEqualTo("warm");
      cluster.processes.node(1).pause();
      application.getOutputStream().close();
      assertThat(said.readLine()).isEqualTo("buffered");
      cluster.processes.node(1).resume();
      String answers = said.readLine();

      assertThat(answers).isNotNull();
      assertThat(storedEvents())
          .as("stored, where the application was told: %s", answers)
          .isIn(List.of(), List.of("authorised"), List.of("authorised", "captured"));
    } finally {
      application.destroyForcibly();
    }
  }

  private Process startApplication(boolean fillHeap) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-XX:+UseG1GC",
            "-cp",
            System.getProperty("java.class.path"),
            Application.class.getName(),
            cluster.seeds(),
            Boolean.toString(fillHeap))
        .redirectError(Path.of("target", "first-map-memory-" + fillHeap + ".log").toFile())
        .start();
  }

  private List<String> storedEvents() {
    long lane = cluster.admin.cluster().lanes().getFirst().id();
    List<String> events = new ArrayList<>();
    for (Page page = cluster.admin.readLane(lane, Range.ALL, 0);
        !page.deliveries().isEmpty();
        page = cluster.admin.readLane(lane, Range.ALL, page.to())) {
      page.deliveries().stream()
          .filter(it -> it.message().subKey().equals("order"))
          .forEach(it -> events.add(new String(it.message().value(), UTF_8)));
    }
    return events;
  }

  static final class Application {
    private static final int BACKLOG = 600_000;
    private static final int CHUNK_BYTES = 10_000;
    private static final int FREE_BYTES = 3 << 20;

    private static Object[] held;

    public static void main(String[] arguments) throws Exception {
      Braid braid = Braid.connect(arguments[0]);
      Producer first = braid.producer("payments");
      first.send(event("first", "")).join();
      System.out.println("warm");
      System.in.readAllBytes();

      Producer producer =
          braid.producer(
              "payments",
              ProducerOptions.DEFAULT
                  .withDeadline(Duration.ofSeconds(20))
                  .withBufferBytes(128 << 20));
      CompletableFuture<String> authorised = send(producer, "authorised");
      for (int i = 0; i < BACKLOG; i++) {
        var _ = producer.send(event("other-" + i % 100, ""));
      }
      var last = first.send(event("first", ""));
      first.abort();
      last.exceptionally(_ -> null).join(); // It fails once their loop has taken them all.
      if (Boolean.parseBoolean(arguments[1])) {
        fillHeap();
      }
      System.out.println("buffered");
      Wait.millis(4_000);
      held = null;

      CompletableFuture<String> captured = send(producer, "captured");
      System.out.println(authorised.join() + ", " + captured.join());
      Runtime.getRuntime().halt(0);
    }

    private static CompletableFuture<String> send(Producer producer, String event) {
      try {
        return Resends.untilSaved(producer, event("order", event))
            .handle((id, failure) -> event + (id != null ? " is saved" : " failed: " + failure))
            .completeOnTimeout(event + " is unanswered", 60, TimeUnit.SECONDS);
      } catch (SendException refused) {
        return CompletableFuture.completedFuture(event + " is refused: " + refused);
      }
    }

    private static Message event(String order, String event) {
      return Message.of("merchant", order, event.getBytes(UTF_8));
    }

    private static void fillHeap() {
      try {
        while (true) {
          held = new Object[] {held, new byte[CHUNK_BYTES]};
        }
      } catch (OutOfMemoryError full) {
        for (int freed = 0; freed < FREE_BYTES; freed += CHUNK_BYTES) {
          held = (Object[]) held[0];
        }
      }
    }
  }
}
