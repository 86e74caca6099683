package dev.braid.net;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BusyTimeTest {

  private static final long SPAN_NANOS = 100 * MILLISECOND;

  private final NodeThreads node = NodeThreads.start(1, Throwable::printStackTrace);
  private final Loop loop = node.host().loop();

  @AfterEach
  void stop() {
    node.close();
  }

  /** It uses no CPU meanwhile, as when the host has stolen its core. */
  @Test
  void aLoopThatIsHeldUpInATaskIsBusy() {
    long before = busyNanos();
    loop.execute(BusyTimeTest::pause);

    assertThat(busyNanos() - before).isGreaterThanOrEqualTo(SPAN_NANOS);
  }

  @Test
  void oneWithNoWorkBecomesIdle() {
    long before;
    do {
      before = busyNanos();
      pause();
    } while (busyNanos() - before > SPAN_NANOS / 2);

    assertThat(busyNanos()).isGreaterThanOrEqualTo(before);
  }

  private static void pause() {
    for (long end = System.nanoTime() + SPAN_NANOS; System.nanoTime() < end; ) {
      LockSupport.parkNanos(MILLISECOND);
    }
  }

  private long busyNanos() {
    return CompletableFuture.supplyAsync(loop::busyNanos, loop).join();
  }
}
