package dev.braid.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SpareCoresTest {
  @Test
  void workWaitsUntilTheMachineHasRoom() {
    Iterator<Boolean> crowded = List.of(true, true, false).iterator();
    new SpareCores(crowded::next, Duration.ofHours(1)).await();
    assertThat(crowded).isExhausted();
  }

  @Test
  void onAMachineThatIsAlwaysCrowdedTheRehearsalStillEnds() {
    Duration patience = Duration.ofMillis(300);
    SpareCores cores = new SpareCores(() -> true, patience);
    assertThat(new SaleRehearsal(cores::await).play().seals()).isNotEmpty();
    assertThat(cores.waited()).isGreaterThanOrEqualTo(patience);
  }

  @Test
  void itCountsTheThreadsThatWantACoreNow() {
    assertThat(SpareCores.runnableThreads("0.52 0.58 0.59 19/467 1234\n")).isEqualTo(19);
  }
}
