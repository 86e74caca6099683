package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A send waits for a node that never answers, while the application keeps the heap full. */
class FullHeapTest {
  private static final Message EVENT = Message.of("merchant", "order", new byte[1]);

  /** That thread may be the one that holds the memory, so it must not wait for any. */
  @Test
  @Timeout(30)
  void theSendIsAnsweredThoughTheThreadThatMetTheErrorCouldNotTellTheLoop() {
    FakeHost fake = new FakeHost();
    Producer producer = FakeProducers.on(fake, ProducerOptions.DEFAULT);
    CompletableFuture<?> earlier = producer.send(EVENT);
    runAll(fake.tasks);
    fake.onExecute =
        () -> {
          throw new OutOfMemoryError();
        };

    assertThatThrownBy(() -> producer.send(EVENT)).isInstanceOf(OutOfMemoryError.class);
    fake.onExecute = () -> {};
    runAll(fake.timers);
    runAll(fake.tasks);

    assertThat(earlier).isCompletedExceptionally();
    producer.close();
  }

  private static void runAll(Queue<Runnable> queue) {
    for (int due = queue.size(); due > 0; due--) {
      queue.remove().run();
    }
  }

  /** In a new process, where the client has yet to use the code that handles errors. */
  @Test
  @Timeout(300)
  void theSendIsAnsweredAndANewProducerWorks() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Process application =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx32m",
                  "-XX:+UseG1GC",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Application.class.getName(),
                  "localhost:" + silent.getLocalPort())
              .redirectError(Path.of("target", "full-heap.log").toFile())
              .start();
      try {
        assertThat(application.inputReader().lines().filter(it -> it.startsWith("answered")))
            .containsExactly("answered: true, and a new producer's: true");
      } finally {
        application.destroyForcibly();
      }
    }
  }

  static final class Application {
    private static Object[] held;

    public static void main(String[] arguments) throws InterruptedException {
      Braid braid = Braid.connect(arguments[0]);
      isAnswered(send(braid, Duration.ofSeconds(2)));
      CompletableFuture<?> sent = send(braid, Duration.ofSeconds(5));
      Thread.sleep(500);

      for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; ) {
        try {
          held = new Object[] {held, new byte[1_000]};
        } catch (OutOfMemoryError full) {
          // The next request tries again.
        }
      }
      held = null;
      System.gc(); // Or the limit on the collector's overhead may fail this thread's next object.

      System.out.printf(
          "answered: %b, and a new producer's: %b%n",
          isAnswered(sent), isAnswered(send(braid, Duration.ofSeconds(1))));
      Runtime.getRuntime().halt(0);
    }

    private static CompletableFuture<?> send(Braid braid, Duration deadline) {
      return braid.producer("payments", ProducerOptions.DEFAULT.withDeadline(deadline)).send(EVENT);
    }

    /** It attaches no callback, which a full heap could lose. */
    private static boolean isAnswered(CompletableFuture<?> sent) throws InterruptedException {
      for (int i = 0; i < 300 && !sent.isDone(); i++) {
        TimeUnit.MILLISECONDS.sleep(100);
      }
      return sent.isDone();
    }
  }
}
