package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnreachableTest {
  private final Unreachable unreachable = new Unreachable();
  private final Address address = new Address("n1", 7400);

  @Test
  void onlyALastingFailureIsToldAndThenOnceAMinute() {
    assertThat(secondsTold(0, 100)).containsExactly(10, 70);
    unreachable.onReached(address);
    assertThat(secondsTold(200, 220)).containsExactly(210);
  }

  private IntStream secondsTold(int from, int to) {
    return IntStream.range(from, to)
        .filter(second -> unreachable.onFailed(address, second * Clock.SECOND));
  }
}
