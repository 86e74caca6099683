package dev.braid.protocol.control;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ControlTest {
  private final AimdWindow window = new AimdWindow(1, 32);

  @Test
  void aWindowDoublesUpToItsStepAndThenGrowsByIt() {
    assertThat(IntStream.range(0, 6).mapToDouble(i -> afterRoundTrip(i, 0)))
        .containsExactly(2.0, 4.0, 8.0, 16.0, 24.0, 32.0);
  }

  @Test
  void aWindowHalvesOnlyWhileTheDelayRises() {
    window.resize(16);
    assertThat(afterRoundTrip(1, 120)).isEqualTo(8);
    assertThat(afterRoundTrip(2, 120)).isEqualTo(8);
    assertThat(afterRoundTrip(3, 200)).isEqualTo(4);
    assertThat(afterRoundTrip(2, 900)).as("sent before it last halved").isEqualTo(4);
  }

  @Test
  void aWindowThatIsNotInUseDoesNotGrow() {
    window.resize(8);
    window.onAck(1, 0, 0, 1, 1);
    assertThat(window.size()).isEqualTo(8);
  }

  @Test
  void aMinimumIsForgottenAfterTwoSeconds() {
    WindowedMin min = new WindowedMin();
    min.add(0, 5);
    min.add(SECOND, 30);
    assertThat(min.excess(30)).isEqualTo(25);
    min.add(2 * SECOND, 40);
    assertThat(min.value()).isEqualTo(30);
  }

  @Test
  void aBackoffDoublesUpToItsLimit() {
    assertThat(IntStream.of(0, 1, 2, 3, Integer.MAX_VALUE).mapToLong(new Backoff(10, 50)::nanos))
        .containsExactly(10L, 20L, 40L, 50L, 50L);
  }

  private double afterRoundTrip(long second, long queuedMillis) {
    long now = second * SECOND;
    window.onAck(now, now - 1, queuedMillis * MILLISECOND, window.size(), window.size());
    return window.size();
  }
}
