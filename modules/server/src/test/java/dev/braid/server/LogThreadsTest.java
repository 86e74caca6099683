package dev.braid.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogThreadsTest {
  @ParameterizedTest(name = "{0} cores and {1} MiB give {2}")
  @CsvSource({"1, 600, 0", "4, 4096, 0", "6, 4096, 1", "8, 600, 3", "64, 4096, 3", "64, 200, 0"})
  void onlyALargeNodeHasThem(int cores, long heapMebibytes, int threads) {
    assertThat(LogThreads.count(cores, heapMebibytes << 20, 3)).isEqualTo(threads);
  }
}
