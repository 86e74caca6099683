package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A worker that stops on a full heap must complete the future that its application took from {@code
 * stopped()} beforehand, as the README's {@code worker.stopped().join()} does. It is a race, so
 * there are several trials, each in a new process.
 */
@Tag("slow")
class StoppedFutureIT {
  private static final String WELL = "well";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void anApplicationThatWaitsForItsWorkerHearsThatItHasStopped() throws IOException {
    run(16, true);
  }

  @Test
  void controlAFutureThatIsTakenOnceTheHeapIsFree() throws IOException {
    run(4, false);
  }

  private void run(int trials, boolean takenBefore) throws IOException {
    cluster.start(1, Map.of());
    for (int trial = 0; trial < trials; trial++) {
      String outcome = trial("payments-" + trial, takenBefore);
      System.out.println(outcome);
      assertThat(outcome).as("trial %d", trial).startsWith(WELL);
    }
  }

  private String trial(String topic, boolean takenBefore) throws IOException {
    cluster.admin.createTopic(topic, 4, TopicSettings.DEFAULT.withSplitting(false));
    Process application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                Application.class.getName(),
                cluster.seeds(),
                topic,
                Boolean.toString(takenBefore))
            .redirectError(Path.of("target", "stopped-future-" + topic + ".log").toFile())
            .start();
    try (Producer producer = cluster.braid.producer(topic)) {
      assertThat(application.inputReader().readLine()).isEqualTo("ready");
      for (int i = 0; application.isAlive(); i++) {
        producer.send(Message.of("merchant-" + i % 50, "order", new byte[100])).join();
        Wait.millis(5);
      }
      return application.inputReader().readLine();
    } finally {
      application.destroyForcibly();
    }
  }

  /**
   * One worker, beside other code that fills the heap for a second and frees it little by little.
   */
  static final class Application {
    private static final long FULL_NANOS = 1_000_000_000;

    private static final Object[] crumbs = new Object[30];
    private static Object[] hog;

    public static void main(String[] arguments) throws InterruptedException {
      CountDownLatch working = new CountDownLatch(50);
      Worker worker =
          Braid.connect(arguments[0]).worker(arguments[1], "ledger", it -> working.countDown());
      worker.ready().join();
      CompletableFuture<Void> early = Boolean.parseBoolean(arguments[2]) ? worker.stopped() : null;
      System.out.println("ready");
      working.await();
      fillHeap();

      Thread.sleep(1_500);
      boolean stopped = worker.stopped().isDone();
      CompletableFuture<Void> awaited = early == null ? worker.stopped() : early;
      for (int i = 0; i < 100 && stopped && !awaited.isDone(); i++) {
        Thread.sleep(100);
      }
      System.out.printf(
          "%s: the worker has %s, and the application's future is %s%n",
          stopped && !awaited.isDone() ? "SILENT" : WELL,
          stopped ? "stopped" : "not stopped",
          awaited.isDone() ? "done" : "not done");
      Runtime.getRuntime().halt(0);
    }

    private static void fillHeap() {
      LockSupport.parkNanos(1);
      Arrays.setAll(crumbs, i -> new Object());
      long end = System.nanoTime() + FULL_NANOS;
      do {
        for (int size = 1 << 16; size > 0; size /= 4) {
          fillWith(size);
        }
        LockSupport.parkNanos(5_000_000);
      } while (System.nanoTime() < end);
      for (int i = 0; i < crumbs.length; i++) {
        crumbs[i] = null;
        LockSupport.parkNanos(100_000_000);
      }
      hog = null;
    }

    private static void fillWith(int size) {
      try {
        while (true) {
          Object[] next = new Object[size];
          next[0] = hog;
          hog = next;
        }
      } catch (OutOfMemoryError full) {
        // Smaller ones fill the rest.
      }
    }
  }
}
