package dev.braid.broker.load;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.Range;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of the six logs of a flash sale from 2,000 producers, whose delays the test dictates. */
class StandingQueueTest {
  private static final long HOT = Range.ofKey("hot").start();
  private static final long LARGE = Range.ofKey("large").start();
  private static final int RATE = 40_000;

  private final Throttle throttle = new Throttle(Tuning.DEFAULT, 0);
  private final Random random = new Random(1);
  private long now;
  private boolean haveHeard = true;
  private long longestGapMicros;

  @BeforeEach
  void beQuiet() {
    run(3_000, 0, 3, 4);
  }

  @Test
  void aBriefDelayInASaleThatFitsPacesNothing() {
    run(3_000, RATE, 6, 8);
    run(250, RATE, 8, 40);
    run(1_000, RATE, 6, 8);

    assertThat(longestGapMicros).isZero();
  }

  @Test
  void aStandingQueueIsPacedUntilSoonAfterItHasGone() {
    run(3_000, RATE, 6, 8);
    run(600, RATE, 8, 40);
    assertThat(throttle.gapMicros(HOT)).isPositive();

    run(2_000, RATE, 6, 8);
    assertThat(throttle.gapMicros(HOT)).isZero();
  }

  @Test
  void aSlightDelayInAGrowingSaleMakesOnlyShortBatches() {
    run(500, RATE, 6, 8);
    run(150, RATE, 10, 14);
    run(500, RATE, 6, 8);

    assertThat(longestGapMicros).isBetween(1L, 10_000L);
  }

  /** These are the medians of a real sale that fitted, as its ramp ended. */
  @Test
  void aSlowSpellAsASalePeaksLeavesBatchesAsShortAsALinger() {
    run(500, RATE, 6, 8);
    run(50, RATE, 28, 22);
    run(250, RATE, 14, 19);
    run(500, RATE, 6, 8);

    assertThat(longestGapMicros).isBetween(1L, 2_500L);
  }

  @Test
  void aSlightDelayThatStandsLengthensThemOnlyALittle() {
    run(500, RATE, 6, 8);
    run(3_000, RATE, 14, 16);

    assertThat(longestGapMicros).isBetween(5_000L, 10_000L);
  }

  @Test
  void aQueueInFrontOfTheLeaderLengthensThemAtOnce() {
    run(500, RATE, 6, 8);
    run(250, RATE, 6, 20);

    assertThat(longestGapMicros).isGreaterThan(20_000L);
  }

  /** Or they would seem to offer all that the first limit allows, and never be made to batch. */
  @Test
  void producersThatHaveYetToHearOfALimitAreNotTakenToHaveABacklog() {
    run(500, RATE, 6, 8);
    haveHeard = false;
    run(400, RATE, 14, 16);
    haveHeard = true;
    run(200, RATE, 50, 50);

    assertThat(throttle.gapMicros(HOT)).isGreaterThan(20_000L);
  }

  @Test
  void aSaleThatKeepsCommitsSlowIsAllowedLessAndLess() {
    run(1_500, RATE, 100, 120);
    long gapMicros = throttle.gapMicros(HOT);
    run(2_000, RATE, 100, 120);

    assertThat(throttle.gapMicros(HOT)).isGreaterThan(2 * gapMicros);
  }

  @Test
  void aSmallerSplitKeyIsNotPacedWithIt() {
    run(1_000, RATE, 8, 40);

    assertThat(throttle.gapMicros(HOT)).isPositive();
    assertThat(throttle.gapMicros(LARGE)).isZero();
  }

  /** Under a limit, the sale's producers have a backlog only while commits take 100 ms. */
  private void run(int millis, int rate, int commitMillis, int reportedMillis) {
    for (int i = 0; i < millis; i++) {
      now += MILLISECOND;
      boolean caughtUp = haveHeard && throttle.isLimiting() && commitMillis < 100;
      for (int send = 0; send < rate / 1_000; send++) {
        save(HOT, commitMillis, caughtUp ? 0 : reportedMillis);
      }
      save(LARGE, commitMillis, reportedMillis);
      longestGapMicros = Math.max(longestGapMicros, throttle.gapMicros(HOT));
    }
  }

  private void save(long position, int commitMillis, int reportedMillis) {
    boolean ofTheSale = throttle.isOfTheSale(position, 1, 350);
    throttle.onSaved(
        random.nextInt(2_000), 350, reportedMillis, ofTheSale, commitMillis * MILLISECOND, now);
  }
}
