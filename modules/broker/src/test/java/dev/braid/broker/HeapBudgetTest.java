package dev.braid.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.LaneCount;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adds up what the default heap admits, on a node that leads all three of its logs. */
class HeapBudgetTest {
  private static final HeapBudget HEAP = HeapBudget.DEFAULT;
  private static final long MIB = 1 << 20;
  private static final int LOGS = 3;
  private static final long INDEX_BYTES = 113 * MIB;
  private static final long FULL_BUFFER_BYTES = 491 * MIB;

  /** A row of 20 bytes takes 9 in a checkpoint. Each log keeps one, and saving takes three more. */
  private static final double CHECKPOINT_BYTES_PER_BYTE = 0.45 * (LOGS + 3);

  @ParameterizedTest(name = "{0} of the lanes, and then {1}")
  @CsvSource({"0, 0", "0.5, 0.5", "1, 1", "0, 1"})
  void everyLimitAtOnceFitsInTheHeap(double beforeTheProducers, double atLast) {
    long deduplication = HEAP.deduplicationBytes(LOGS, bytesOfLanes(beforeTheProducers));
    long lanes =
        Math.clamp(
            HEAP.laneBytes(LOGS * deduplication),
            LOGS * bytesOfLanes(beforeTheProducers),
            LOGS * bytesOfLanes(atLast));
    long state =
        LOGS * deduplication
            + lanes
            + (long) (CHECKPOINT_BYTES_PER_BYTE * deduplication)
            + INDEX_BYTES;
    long buffers = (long) (HEAP.bufferScale(state, LOGS) * FULL_BUFFER_BYTES);

    assertThat(state + buffers).isLessThan(HEAP.heapBytes() - 16 * MIB);
  }

  /** Each of 20,000 producers writes to 60 lanes of the log, which has all that it may. */
  @Test
  void honestProducersAlwaysHaveRoom() {
    assertThat(HEAP.deduplicationBytes(LOGS, bytesOfLanes(1)))
        .isGreaterThan(20_000 * (64 + 60 * 20) * 5L / 4);
  }

  @Test
  void aNodeWithLittleStateKeepsItsFullLimits() {
    assertThat(HEAP.bufferScale(50 * MIB, 2)).isOne();
  }

  private static long bytesOfLanes(double part) {
    return (long) (part * LaneCount.LOG_CAPACITY.withReserve().heapBytes());
  }
}
