package dev.braid.sim.scorecard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.sim.scorecard.Load.Cluster;
import dev.braid.sim.scorecard.Load.Handler;
import dev.braid.sim.scorecard.Load.Sale;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A sale that its group cannot take waits by itself, and gets what other keys leave. */
class FullLedgerTest {
  /** Its workers take 8,000 a second in all. */
  private static final Cluster CLUSTER = Cluster.of(3, 12, 8, new Handler(1, 0.8, 5, 1));

  private static final Sale SALE = Sale.of(1, 2, 14_000, 2);
  private static final Load BESIDE_A_LARGE_KEY = Load.of(CLUSTER, 2_500, 9, SALE).skewed(1.5);

  private static void waitsByItself(Load load) {
    Score score = new Trial(World.scripted(), load).run();
    assertThat(score.hotLateP99()).as("the sale's wait").isGreaterThan(1_000);
    assertThat(score.worstSecond()).as("other keys' worst second").isLessThan(Score.QUIET_MILLIS);
    assertThat(score.busyPercent()).isGreaterThan(80);
  }

  @Test
  @KnownBug(
      value = "sale-rises-on-a-busy-worker",
      failure = "actual: [56]\\d\\.\\d+ to be less than: 50",
      sometimes = true)
  void besideALargeKeyThatStaysSplit() {
    waitsByItself(BESIDE_A_LARGE_KEY);
  }

  /** That bug shows on one seed in ten, and its mark must hide nothing that shows on most. */
  @Test
  void andOnMostSeeds() {
    List<Score> scores =
        LongStream.rangeClosed(101, 105)
            .mapToObj(seed -> new Trial(World.scripted(seed), BESIDE_A_LARGE_KEY).run())
            .toList();
    assertThat(scores).allMatch(it -> it.hotLateP99() > 1_000 && it.busyPercent() > 80);
    assertThat(scores)
        .filteredOn(it -> it.worstSecond() < Score.QUIET_MILLIS)
        .hasSizeGreaterThan(2);
  }

  @Test
  void whenItBeginsWithItsTopic() {
    waitsByItself(Load.of(CLUSTER, 2_000, 5, SALE.at(-5)).skewed(1.3));
  }

  @Test
  void whenOtherSalesHaveAlreadyFilledTheGroup() {
    Sale[] sales =
        IntStream.range(0, 3)
            .mapToObj(lane -> Sale.of(1 + lane, 0, 7_000, 3 - lane).on(lane, 0))
            .toArray(Sale[]::new);
    waitsByItself(Load.of(CLUSTER, 2_000, 9, sales));
  }

  @Test
  void whenAFullBatchTakesATenthOfASecond() {
    waitsByItself(Load.of(Cluster.of(3, 12, 8, new Handler(1, 1, 100, 1)), 2_000, 9, SALE));
  }
}
