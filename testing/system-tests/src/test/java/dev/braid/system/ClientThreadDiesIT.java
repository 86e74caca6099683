package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every send is answered, and {@code close} returns.
 *
 * <p>Trigger: a producer sends 1,000 messages a second. Another thread fills the heap once, and
 * frees it a second after its {@link OutOfMemoryError}. It is a race, so there are up to twenty
 * trials, each in a new process.
 */
@Tag("slow")
class ClientThreadDiesIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Without the full heap it is the control. */
  @ParameterizedTest(name = "the heap is filled: {0}")
  @ValueSource(booleans = {true, false})
  void sendsAreAnsweredAndCloseReturns(boolean fillHeap) throws IOException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 8, TopicSettings.DEFAULT.withSplitting(false));
    for (int trial = 0; trial < (fillHeap ? 20 : 2); trial++) {
      assertThat(trial(fillHeap)).as("trial %d", trial).startsWith("0 unanswered, closed: true");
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
            .redirectError(Path.of("target", "client-thread-" + fillHeap + ".log").toFile())
            .start();
    try {
      return application.inputReader().readLine();
    } finally {
      application.destroyForcibly();
    }
  }

  static final class Application {
    private static Object[] held;
    private static volatile boolean sending = true;

    public static void main(String[] arguments) throws InterruptedException {
      Producer producer =
          Braid.connect(arguments[0])
              .producer("payments", ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(3)));
      producer.ready().exceptionally(_ -> null).join();
      CompletableFuture<?>[] sends = new CompletableFuture<?>[100_000];
      Thread sender = Thread.ofPlatform().start(() -> send(producer, sends));
      Thread.sleep(2_000);
      try {
        while (Boolean.parseBoolean(arguments[1])) {
          held = new Object[] {held, new byte[1_000]};
        }
      } catch (OutOfMemoryError full) {
        LockSupport.parkNanos(1_000_000_000);
      }
      held = null;
      Thread.sleep(300);
      sending = false;
      sender.join();

      boolean closed = Thread.ofPlatform().start(producer::close).join(Duration.ofSeconds(15));
      System.out.printf(
          "%d unanswered, closed: %b, the client's thread is alive: %b%n",
          Arrays.stream(sends).filter(it -> it != null && !it.isDone()).count(),
          closed,
          Thread.getAllStackTraces().keySet().stream()
              .anyMatch(it -> it.getName().startsWith("braid-0")));
      Runtime.getRuntime().halt(0);
    }

    private static void send(Producer producer, CompletableFuture<?>[] sends) {
      Message event = Message.of("merchant", "order", new byte[1]);
      for (int i = 0; sending && i < sends.length; i++) {
        try {
          sends[i] = producer.send(event);
        } catch (Throwable refused) {
          // That is an answer.
        }
        LockSupport.parkNanos(1_000_000);
      }
    }
  }
}
