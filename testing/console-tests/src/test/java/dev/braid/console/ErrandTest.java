package dev.braid.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ErrandTest {
  /** If each waited its 2 s, a crowd of probes would hold all of the port's threads. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStuckLoopIsAskedAndAwaitedOnlyOnce() {
    CompletableFuture<String> stuck = new CompletableFuture<>();
    var answers = new ArrayDeque<>(List.of(stuck, CompletableFuture.completedFuture("fresh")));
    Errand<String> errand = new Errand<>(answers::remove);

    for (int probe = 0; probe < 1_000; probe++) {
      assertThat(errand.run()).isEmpty();
    }
    stuck.complete("stale");

    assertThat(errand.run()).contains("fresh");
  }
}
