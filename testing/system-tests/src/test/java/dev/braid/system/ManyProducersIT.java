package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Short-lived producers make nearly a row of deduplication state for each message. The default
 * limit must carry them on the default heap, with no failed send. It writes 5 GB.
 */
@Tag("slow")
class ManyProducersIT {
  private static final String TOPIC = "payments";
  private static final int LANES = 2_000;
  private static final int MERCHANTS = 60_000;
  private static final int JOBS_PER_SECOND = 60;
  private static final int MESSAGES_PER_JOB = 1_000;
  private static final int SECONDS = 200;
  private static final int JOBS_AT_ONCE = 100;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Semaphore running = new Semaphore(JOBS_AT_ONCE);
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final Random random = new Random(1);

  @Test
  void shortLivedProducersStopNoNode() {
    cluster.start(3, Map.of());
    cluster.admin.createTopic(TOPIC, LANES, TopicSettings.DEFAULT);

    long start = System.nanoTime();
    int jobs = 0;
    for (int job = 0; job < SECONDS * JOBS_PER_SECOND; job++) {
      long due = start + TimeUnit.SECONDS.toNanos(job) / JOBS_PER_SECOND;
      LockSupport.parkNanos(due - System.nanoTime());
      if (job % JOBS_PER_SECOND == 0) {
        assertThat(stopped()).as("nodes that stopped, after %d s", job / JOBS_PER_SECOND).isEmpty();
      }
      if (running.tryAcquire()) {
        jobs++;
        run(cluster.braid.producer(TOPIC));
      }
    }
    running.acquireUninterruptibly(JOBS_AT_ONCE);
    System.out.println(jobs + " jobs ran");
    assertThat(failures).isEmpty();
    assertThat(stopped()).isEmpty();
  }

  private void run(Producer producer) {
    CompletableFuture<?>[] sends = new CompletableFuture<?>[MESSAGES_PER_JOB];
    for (int i = 0; i < sends.length; i++) {
      String merchant = "m" + random.nextInt(MERCHANTS);
      sends[i] = producer.send(Message.of(merchant, "o" + i, new byte[100]));
    }
    var _ =
        CompletableFuture.allOf(sends)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    failures.add(failure);
                  }
                  producer.abort();
                  running.release();
                });
  }

  private List<Integer> stopped() {
    return cluster.processes.nodes().stream()
        .filter(node -> node.process().isEmpty())
        .map(LocalNode::id)
        .toList();
  }
}
