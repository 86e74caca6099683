package dev.braid.net;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DialTurnsTest {
  private static final Address NODE = new Address("node", 1);
  private static final Address OTHER = new Address("node", 2);

  private final DialTurns turns = new DialTurns();
  private long now;

  @Test
  void aSlowNodeIsDialledRarelyUntilItIsPromptAgain() {
    settle(NODE, 1, 500);
    settle(OTHER, 1, 5);
    assertThat(turnsInTenSeconds(NODE)).isEqualTo(5);
    assertThat(turnsInTenSeconds(OTHER)).isEqualTo(10_000);

    settle(NODE, 1, 5);
    assertThat(turnsInTenSeconds(NODE)).isEqualTo(10_000);
  }

  @Test
  void aLateLoopDialsEveryNodeRarely() {
    settle(NODE, 1, 500);
    assertThat(turnsInTenSeconds(OTHER)).isEqualTo(40);
  }

  @Test
  void neitherDistanceNorACutIsTakenForLoad() {
    settle(NODE, 100, 305);
    settle(OTHER, -1, 3_000);
    assertThat(turnsInTenSeconds(NODE)).isEqualTo(10_000);
    assertThat(turnsInTenSeconds(OTHER)).isEqualTo(10_000);
  }

  private void settle(Address address, long connectMillis, long tookMillis) {
    turns.onSettled(address, connectMillis * MILLISECOND, tookMillis * MILLISECOND);
  }

  private long turnsInTenSeconds(Address address) {
    long from = now;
    now += 10_000 * MILLISECOND;
    return LongStream.range(0, 10_000)
        .filter(n -> turns.take(address, from + n * MILLISECOND))
        .count();
  }
}
