package dev.braid.sim.scorecard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.sim.scorecard.Load.Cluster;
import dev.braid.sim.scorecard.Load.Handler;
import dev.braid.sim.scorecard.Load.Sale;
import dev.braid.sim.world.World;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sale that its group cannot take waits by itself, and gets what other keys leave. */
class FullLedgerTest {
  /** It takes 1,000 a second. */
  private static final Handler HANDLER = new Handler(1, 0.8, 5, 1);

  private static final Cluster CLUSTER = Cluster.of(3, 12, 8, HANDLER);

  private static final Sale SALE = Sale.of(1, 2, 14_000, 2);
  private static final Load BESIDE_A_LARGE_KEY = Load.of(CLUSTER, 2_500, 9, SALE).skewed(1.5);

  private static void waitsByItself(Load load) {
    waitsByItself(World.scripted(), load);
  }

  private static void waitsByItself(World world, Load load) {
    Score score = new Trial(world, load).run();
    assertThat(score.hotLateP99()).as("the sale's wait").isGreaterThan(1_000);
    assertThat(score.worstSecond()).as("other keys' worst second").isLessThan(Score.QUIET_MILLIS);
    assertThat(score.busyPercent()).isGreaterThan(80);
  }

  @Test
  void besideALargeKeyThatStaysSplit() {
    waitsByItself(BESIDE_A_LARGE_KEY);
  }

  /** On one in ten, its lane-mates used to wait over 50 ms as it rose. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {101, 102, 103, 104, 105})
  void andOnOtherSeeds(long seed) {
    waitsByItself(World.scripted(seed), BESIDE_A_LARGE_KEY);
  }

  @Test
  void whenUsualTrafficLeavesNoWorkerHalfIdle() {
    Cluster busy = Cluster.of(3, 24, 4, HANDLER);
    waitsByItself(Load.of(busy, 2_400, 4, Sale.of(1, 1, 4_000, 1)).skewed(0.5));
  }

  @Test
  void whenThereIsOneWorker() {
    waitsByItself(Load.of(Cluster.of(3, 6, 1, HANDLER), 300, 4, Sale.of(1, 1, 2_000, 1)));
  }

  /** It has a backlog before anything is known of the handler, so it is too late for a seal. */
  @Test
  void whenThereIsOneWorkerAndItBeginsWithItsTopic() {
    waitsByItself(Load.of(Cluster.of(3, 6, 1, HANDLER), 300, 4, Sale.of(-5, 0, 1_500, 6)));
  }

  @Test
  void whenNoOneOfManySalesWouldFillAWorker() {
    waitsByItself(smallSales());
  }

  @Test
  @KnownBug(
      value = "small-sales-rise-together",
      failure = "actual: ([5-9]|1\\d)\\d\\.\\d+ to be less than: 50",
      sometimes = true)
  void andSoOnSeedsWhereOneOfThoseIsNoticedLate() {
    waitsByItself(World.scripted(102), smallSales());
    waitsByItself(World.scripted(106), smallSales());
  }

  private static Load smallSales() {
    Sale[] sales =
        IntStream.range(0, 6)
            .mapToObj(lane -> Sale.of(1 + 0.3 * lane, lane % 2, 600, 3).on(lane, 0))
            .toArray(Sale[]::new);
    return Load.of(Cluster.of(3, 12, 4, HANDLER), 1_500, 7, sales).skewed(0.5);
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
