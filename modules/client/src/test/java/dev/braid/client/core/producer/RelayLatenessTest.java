package dev.braid.client.core.producer;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayLatenessTest {
  private static final long NOW = 100 * SECOND;

  private final RelayLateness relay = new RelayLateness();

  @Test
  void oneOverloadedLeaderWithMostOfTheSendsDoesNotCountAgainstItsRelay() {
    assertThat(IntStream.range(0, 500))
        .noneMatch(
            i -> i % 5 == 0 ? relay.onAnswer(1 + i % 9, false, NOW) : relay.onAnswer(0, true, NOW));
  }

  @Test
  void lateAnswersFromEveryLeaderDo() {
    assertThat(IntStream.range(0, 20)).anyMatch(i -> relay.onAnswer(i % 10, true, NOW));
  }
}
