package dev.braid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private final Backoff backoff = new Backoff(2, 3);

  @Test
  void doublesUpToItsLimit() {
    assertThat(IntStream.of(-1, 0, 1, 3, 4, 64, Integer.MAX_VALUE).mapToLong(backoff::nanos))
        .containsExactly(2L, 2L, 4L, 16L, 16L, 16L, 16L);
  }

  @Test
  void jitterSpreadsAroundTheWait() {
    var random = new Random(1);
    assertThat(LongStream.generate(() -> backoff.jitteredNanos(1, random)).limit(100))
        .containsOnly(2L, 3L, 4L, 5L);
  }
}
