package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WaitersTest {
  private static final int THREADS = 200;

  private final Object lock = new Object();
  private final Waiters waiters = new Waiters(lock, new FakeHost());
  private int looks;

  private final class Sleeper extends Thread {
    final boolean holdsLock;
    volatile Waiters.Waiter waiter;
    boolean isDue;

    Sleeper(boolean holdsLock) {
      this.holdsLock = holdsLock;
      setDaemon(true);
    }

    @Override
    public void run() {
      waiter = waiters.until(() -> ++looks > 0 && isDue);
      if (holdsLock) {
        synchronized (lock) {
          waiter.await(Long.MAX_VALUE);
        }
      } else {
        waiter.await(Long.MAX_VALUE);
      }
    }

    void wake() throws InterruptedException {
      synchronized (lock) {
        isDue = true;
        waiter.wakeIfDue();
      }
      join();
    }
  }

  /** To wake them all each time would take 20,000 looks. */
  @ParameterizedTest(name = "in the monitor: {0}")
  @ValueSource(booleans = {true, false})
  void onlyTheNextIsWoken(boolean holdsLock) throws InterruptedException {
    for (Sleeper each : sleepers(holdsLock)) {
      each.wake();
    }
    assertThat(looks).isLessThan(10 * THREADS);
  }

  @ParameterizedTest(name = "in the monitor: {0}")
  @ValueSource(booleans = {true, false})
  void anyCanBeWokenBeforeTheOthers(boolean holdsLock) throws InterruptedException {
    List<Sleeper> left = sleepers(holdsLock);
    Collections.shuffle(left, new Random(1));
    while (!left.isEmpty()) {
      left.remove(0).wake();
      assertThat(left).allMatch(Thread::isAlive);
    }
  }

  private List<Sleeper> sleepers(boolean holdsLock) throws InterruptedException {
    List<Sleeper> all = new ArrayList<>();
    for (int i = 0; i < THREADS; i++) {
      Sleeper sleeper = new Sleeper(holdsLock);
      sleeper.start();
      while (sleeper.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      all.add(sleeper);
    }
    return all;
  }
}
