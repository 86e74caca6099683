package dev.braid.broker.group;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Clock;
import org.junit.jupiter.api.Test;

/** How backlog reads answer the queueing that producers report. */
class ReadWindowTest {
  private static final long READ_NANOS = 10 * MILLISECOND;

  private long now;
  private final ReadWindow window =
      new ReadWindow(
          new Clock() {
            @Override
            public long nanos() {
              return now;
            }

            @Override
            public long wallMillis() {
              return now / MILLISECOND;
            }
          });

  @Test
  void queueingLeavesReadsAQuarterOfTheTimeUntilItEnds() {
    read(40, 20);
    assertThat(window.pauseAfter(READ_NANOS)).isEqualTo(3 * READ_NANOS);
    assertThat(window.size()).isZero();

    read(40, 0);
    assertThat(window.pauseAfter(READ_NANOS)).isZero();
    assertThat(window.size()).isGreaterThan(1);
  }

  /** As when most sends go through a relay. */
  @Test
  void delayThatWasThereBeforeTheReadsDoesNotSlowThem() {
    for (int tick = 0; tick < 100; tick++) {
      window.onQueueingAtRest(20);
    }
    read(40, 20);
    assertThat(window.size()).isGreaterThan(1);
  }

  @Test
  void theErrorInMeasuringSlowCommitsIsNotQueueing() {
    for (int commit = 0; commit < 100; commit++) {
      window.onCommitAtRest(20 * MILLISECOND);
    }
    read(40, 4);
    assertThat(window.size()).isGreaterThan(1);

    read(40, 6);
    assertThat(window.pauseAfter(READ_NANOS)).isPositive();
  }

  private void read(int ticks, int queueingMillis) {
    for (int tick = 0; tick < ticks; tick++) {
      now += 50 * MILLISECOND;
      window.onQueueing(queueingMillis);
      window.onReadingFor(50 * MILLISECOND);
    }
  }
}
