package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionTest {
  /** From a separate implementation, in Python. A change would scatter every stored sub-key. */
  @ParameterizedTest
  @CsvSource({
    "'', '', 3bf407d82eefd01f",
    "merchant-7, '', 3b8f2f6af6efd01f",
    "merchant-7, order-1, 3b8f2f6af6491b42",
    "merchant-7, order-2, 3b8f2f6af6aaca0c",
    "商店, é, 2a4991c20b9d55cc"
  })
  void theHashIsPinned(String key, String subKey, String hex) {
    assertThat(Position.of(key, subKey)).isEqualTo(Long.parseLong(hex, 16));
  }

  @Property
  void aKeysMessagesFallInOneRange(@ForAll String key, @ForAll String subKey) {
    assertThat(Range.ofKey(key).contains(Position.of(key, subKey))).isTrue();
  }

  @Test
  void risingOrderNumbersSpreadEvenlyOverTheirKey() {
    Range key = Range.ofKey("merchant-7");
    int[] counts = new int[16];
    for (int order = 0; order < 16_000; order++) {
      long position = Position.of("merchant-7", "order-" + order);
      counts[(int) ((position - key.start()) * counts.length / key.width())]++;
    }
    assertThat(Arrays.stream(counts)).allMatch(count -> count > 850 && count < 1150);
  }
}
