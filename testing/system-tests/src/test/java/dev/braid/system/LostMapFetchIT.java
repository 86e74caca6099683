package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Once the faults are over, a new producer's sends succeed.
 *
 * <p>Trigger: a producer starts during an outage. Another thread keeps the heap full for 3 s, as a
 * leak in requests would, and then frees it. The outage ends, and the application makes a new
 * producer. It is a race, so there are up to twelve trials.
 */
@Tag("slow")
class LostMapFetchIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Without the full heap it is the control. */
  @ParameterizedTest(name = "the heap is filled: {0}")
  @ValueSource(booleans = {true, false})
  void aNewProducerGetsItsMap(boolean fillHeap) throws IOException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    for (int trial = 0; trial < (fillHeap ? 12 : 2); trial++) {
      assertThat(trial(fillHeap)).as("trial %d", trial).isEqualTo("saved");
    }
  }

  private String trial(boolean fillHeap) throws IOException {
    Process application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseG1GC",
                "-cp",
                System.getProperty("java.class.path"),
                Application.class.getName(),
                cluster.seeds(),
                Boolean.toString(fillHeap))
            .redirectError(Path.of("target", "lost-fetch-" + fillHeap + ".log").toFile())
            .start();
    try {
      BufferedReader said = application.inputReader();
      assertThat(said.readLine()).isEqualTo("warm");
      cluster.processes.node(1).pause();
      application.getOutputStream().close();
      String freed = said.readLine();
      cluster.processes.node(1).resume();
      assertThat(freed).isEqualTo("freed");
      return said.readLine();
    } finally {
      application.destroyForcibly();
    }
  }

  static final class Application {
    private static final ProducerOptions OPTIONS =
        ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(15));

    private static Object[] held;

    public static void main(String[] arguments) throws Exception {
      Braid braid = Braid.connect(arguments[0]);
      send(braid, OPTIONS);
      Thread.sleep(2_000);
      System.out.println("warm");
      System.in.readAllBytes();

      Producer starting = braid.producer("payments", OPTIONS);
      Thread.sleep(500);
      long end = System.nanoTime() + 3_000_000_000L;
      for (boolean fill = Boolean.parseBoolean(arguments[1]); fill && System.nanoTime() < end; ) {
        try {
          held = new Object[] {held, new byte[1_000]};
        } catch (OutOfMemoryError full) {
          // The next request tries again.
        }
      }
      held = null;
      System.gc(); // Or the limit on the collector's overhead may fail this thread's next object.
      System.out.println("freed");
      Thread.sleep(3_000);

      starting.abort();
      String again = send(braid, OPTIONS);
      System.out.println(
          again.equals("saved")
              ? again
              : again + "; with another deadline: " + send(braid, ProducerOptions.DEFAULT));
      Runtime.getRuntime().halt(0);
    }

    private static String send(Braid braid, ProducerOptions options) {
      return braid
          .producer("payments", options)
          .send(Message.of("merchant", "order", new byte[1]))
          .handle((id, failure) -> id != null ? "saved" : failure.getMessage())
          .completeOnTimeout("unanswered", 30, TimeUnit.SECONDS)
          .join();
    }
  }
}
