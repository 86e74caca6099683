package dev.braid.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProducerPoolTest {
  /** A cluster that is down just as the chosen producer connects. */
  private record Flaky(AtomicInteger connected, int failing) implements Clients, Clients.Sender {
    @Override
    public Sender sender(Receipts receipts) {
      return this;
    }

    @Override
    public Reader reader(Workload.Group group, String name, boolean freezable, Sink sink) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void awaitReady() {
      if (connected.incrementAndGet() == failing) {
        throw new IllegalStateException("timed out");
      }
    }

    @Override
    public void send(String key, String subKey, byte[] payload, long ticket) {}

    @Override
    public Routing routing() {
      return null;
    }

    @Override
    public void abort() {}

    @Override
    public void close() {}
  }

  @Test
  void aKilledProducerIsReplacedThoughItsSuccessorAtFirstCannotConnect() {
    Workload workload =
        WorkloadFile.read(Path.of("../..", "workloads", "steady.yaml"))
            .with(new Workload.Producers(1, 0, 0, 0), List.of());
    ProducerPool pool =
        new ProducerPool(
            new Plan(workload, "", null, List.of(), 1, 1, 1),
            0,
            new Flaky(new AtomicInteger(), 2),
            (_, _, _, _) -> {},
            new SplittableRandom(1));
    pool.kill(pool.next(0), 0);
    for (int tries = 0; tries < 300 && pool.next(0) == null; tries++) {
      Time.sleep(100 * Time.MILLISECOND);
    }
    assertThat(pool.next(0)).isNotNull();
  }
}
