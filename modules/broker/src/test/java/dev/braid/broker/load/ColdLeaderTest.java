package dev.braid.broker.load;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import org.junit.jupiter.api.Test;

/**
 * After an outage a leader's commits are slow, and its producers begin with a few sends each. That
 * trickle is not what they have to offer.
 */
class ColdLeaderTest {
  private static final int COMMIT_MILLIS = 40;
  private static final int BACKLOG_MILLIS = 1_000;

  private final Throttle throttle = new Throttle(Tuning.DEFAULT.withLaneMessagesPerSecond(400), 0);
  private long now;

  @Test
  void aFewProducersWithBacklogsAreNotHeldToTheirFirstTrickle() {
    trickleUntilPaced(6);
    trickle(6, 400, COMMIT_MILLIS);

    assertThat(allowedPerSecond()).isGreaterThanOrEqualTo(400);
  }

  @Test
  void aCrowdIsNotLetInAtOnce() {
    trickleUntilPaced(100);
    trickle(100, 400, COMMIT_MILLIS);

    assertThat(allowedPerSecond()).isLessThan(100);
  }

  @Test
  void norAreAFewThatHaveFilledTheLog() {
    trickleUntilPaced(6);
    trickle(6, 400, 5 * COMMIT_MILLIS);

    assertThat(allowedPerSecond()).isLessThan(100);
  }

  private double allowedPerSecond() {
    return 1e6 / throttle.gapMicros(0);
  }

  private void trickleUntilPaced(int producers) {
    for (int i = 0; i < 50 && !throttle.isLimiting(); i++) {
      trickle(producers, 20, COMMIT_MILLIS);
    }
    assertThat(allowedPerSecond()).isLessThan(100);
  }

  /** Each producer saves 50 a second of the split key, and as many of other keys. */
  private void trickle(int producers, int millis, int reportedMillis) {
    for (long end = now + millis * MILLISECOND; now < end; now += 20 * MILLISECOND) {
      for (int producer = 0; producer < producers; producer++) {
        int delayMillis = throttle.isLimiting() ? BACKLOG_MILLIS : reportedMillis;
        throttle.onSaved(producer, 350, delayMillis, true, COMMIT_MILLIS * MILLISECOND, now);
        throttle.onSaved(producer, 350, reportedMillis, false, COMMIT_MILLIS * MILLISECOND, now);
      }
    }
  }
}
