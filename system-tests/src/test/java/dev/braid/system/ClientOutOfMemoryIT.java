package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * "A handler that throws, even an Error, is offered the same message for ever", and only its
 * sub-key waits. A worker that cannot go on completes {@code stopped()}.
 *
 * <p>Trigger: one message makes the handler fill its heap of 128 MB, three times over. Each time it
 * ends in an {@link OutOfMemoryError}, after which the heap is free again. It is a race, so there
 * are up to twelve trials, each in a new process.
 *
 * <p>Effect: in some trials the worker handles nothing more, of any key, and {@code stopped()}
 * never completes. So neither the application nor its supervisor restarts it.
 *
 * <p>Cause: while the heap is full, the error can strike the client's loop too. {@code
 * WorkerCore.tick} schedules its next run in its last line, and {@code ClientThreads.start} only
 * logs what a task throws. So one error in {@code tick} ends the worker's statuses for good.
 */
@Tag("slow")
class ClientOutOfMemoryIT {
  private static final int TRIALS = 12;
  private static final String WELL = "well";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  @KnownBug(value = "silent-after-out-of-memory", sometimes = true)
  void aWorkerWhoseHandlerRanOutOfMemoryGoesOnOrStops() throws IOException {
    run(TRIALS, true);
  }

  @Test
  void controlAHandlerThatOnlyThrowsTheError() throws IOException {
    run(3, false);
  }

  private void run(int trials, boolean fillHeap) throws IOException {
    cluster.start(1, Map.of());
    List<String> outcomes = new ArrayList<>();
    for (int trial = 0; trial < trials; trial++) {
      outcomes.add(trial("payments-" + trial, fillHeap));
      System.out.println(outcomes.getLast());
      assertThat(outcomes.getLast()).as("trials so far: %s", outcomes).startsWith(WELL);
    }
  }

  private String trial(String topic, boolean fillHeap) throws IOException {
    cluster.admin.createTopic(topic, 4, TopicSettings.DEFAULT.withSplitting(false));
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
            .redirectError(Path.of("target", "out-of-memory-" + topic + ".log").toFile())
            .start();
    try (Producer producer = cluster.braid.producer(topic)) {
      assertThat(application.inputReader().readLine()).isEqualTo("ready");
      for (int i = 0; application.isAlive(); i++) {
        String key = i == 100 ? Application.POISON : "merchant-" + i % 50;
        producer.send(Message.of(key, "order", new byte[100])).join();
        Wait.millis(5);
      }
      return application.inputReader().readLine();
    } finally {
      application.destroyForcibly();
    }
  }

  /** One worker. It prints "ready", and later what became of it. */
  static final class Application {
    static final String POISON = "poison";

    private static final int FAILURES = 3;
    private static final int ENOUGH = 200;

    private static final AtomicInteger attempts = new AtomicInteger();
    private static final AtomicInteger handled = new AtomicInteger();

    public static void main(String[] arguments) throws InterruptedException {
      boolean fillHeap = Boolean.parseBoolean(arguments[2]);
      Worker worker =
          Braid.connect(arguments[0])
              .worker(arguments[1], "ledger", it -> handle(it.message(), fillHeap));
      worker.ready().join();
      System.out.println("ready");
      Thread.sleep(10_000);

      int before = handled.get();
      boolean stopped = false;
      for (int i = 0; i < 300 && handled.get() - before < ENOUGH && !stopped; i++) {
        Thread.sleep(100);
        stopped = worker.stopped().isDone();
      }
      int since = handled.get() - before;
      System.out.printf(
          "%s: %d attempts; then it handled %d, and stopped() is %s%n",
          since >= ENOUGH || stopped ? WELL : "SILENT for 30 s",
          attempts.get(),
          since,
          stopped ? "done" : "not done");
      Runtime.getRuntime().halt(0);
    }

    private static void handle(Message message, boolean fillHeap) {
      if (!message.key().equals(POISON)) {
        handled.incrementAndGet();
      } else if (attempts.incrementAndGet() <= FAILURES) {
        for (Object[] chain = null; fillHeap; ) {
          chain = new Object[] {chain, new byte[100]};
        }
        throw new OutOfMemoryError("only thrown");
      }
    }
  }
}
