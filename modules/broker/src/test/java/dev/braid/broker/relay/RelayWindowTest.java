package dev.braid.broker.relay;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayWindowTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a calm way,             2,   10,   15,  0",
    "a long way,            90,   90,   95,  0",
    "one lost packet,        2,    2,  200,  0",
    "a standing queue,       2,   42,   60, 10",
    "a very long queue,      2,  900,  900, 20",
    "a queue that has gone,  2,  900,    3,  0"
  })
  void packetsAreSpacedOnlyByAStandingQueue(
      String way, int first, int second, int third, int gapMillis) {
    RelayWindow window = new RelayWindow();
    long now = 0;
    for (int millis : new int[] {first, second, third}) {
      window.onSent(now, 1);
      now += millis * MILLISECOND;
      window.onTaken(now, 1);
    }

    assertThat(window.gapNanos()).as(way).isEqualTo(gapMillis * MILLISECOND);
  }
}
