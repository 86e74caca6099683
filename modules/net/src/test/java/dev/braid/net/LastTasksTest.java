package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LastTasksTest {
  private final ClientThreads threads = ClientThreads.start("test", 1);
  private final Loop loop = threads.next().loop();
  private final List<String> ran = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  @AfterEach
  void close() {
    threads.close();
  }

  @Test
  void anotherTaskOvertakesALongQueueOfThem() {
    Runnable slow =
        () -> {
          long began = loop.nanos();
          while (loop.nanos() - began < Loop.MILLISECOND) {
            Thread.onSpinWait();
          }
          ran.add("last");
        };
    loop.execute(
        () -> {
          loop.executeLast(() -> loop.execute(() -> ran.add("usual")));
          for (int i = 0; i < 1_000; i++) {
            loop.executeLast(slow);
          }
          loop.executeLast(() -> done.complete(null));
        });
    done.join();

    assertThat(ran).hasSize(1_001);
    assertThat(ran.indexOf("usual")).isLessThan(1_000);
  }

  @Test
  void theyRunThoughOtherTasksNeverEnd() {
    loop.execute(this::repeatUntilDone);
    loop.executeLast(() -> done.complete(null));

    assertThat(done.join()).isNull();
  }

  @Test
  void theyRunBeforeTheLoopStops() {
    for (int i = 0; i < 10_000; i++) {
      loop.executeLast(() -> ran.add("last"));
    }
    threads.close();

    assertThat(ran).hasSize(10_000);
  }

  private void repeatUntilDone() {
    if (!done.isDone()) {
      loop.execute(this::repeatUntilDone);
    }
  }
}
