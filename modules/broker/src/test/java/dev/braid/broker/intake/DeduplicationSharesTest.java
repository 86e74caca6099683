package dev.braid.broker.intake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.HeapBudget;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeduplicationSharesTest {
  private static final long ROOM = HeapBudget.DEFAULT.deduplicationBytes(3);
  private static final long STEP = 4 << 10;

  /** Of 20,000 producers that each write to seven lanes of the log, as at full size. */
  private static final long HONEST_BYTES = 20_000 * (64 + 7 * 20);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void greedyTopicsTogetherStayWithinTheRoom(int count) {
    long[] topics = new long[count];
    for (int topic = 0; topic < count; topic++) {
      fill(topics, topic, Long.MAX_VALUE);
    }

    assertThat(Arrays.stream(topics).sum()).isBetween(ROOM * 3 / 4, ROOM + STEP);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theyLeaveRoomForAModestOneThatComesLast(int greedy) {
    long[] topics = new long[greedy + 1];
    for (int topic = 0; topic < greedy; topic++) {
      fill(topics, topic, Long.MAX_VALUE);
    }
    fill(topics, greedy, HONEST_BYTES);

    assertThat(topics[greedy]).isGreaterThanOrEqualTo(HONEST_BYTES);
  }

  /** The first is the modest one. Each newcomer shrinks the shares that the others have filled. */
  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void topicsThatComeLaterLeaveAnOlderOneItsShare(int greedy) {
    long[] topics = {0};
    while (topics.length <= greedy) {
      topics = Arrays.copyOf(topics, topics.length + 1);
      fill(topics, topics.length - 1, Long.MAX_VALUE);
    }
    fill(topics, 0, Long.MAX_VALUE);

    assertThat(topics[0]).isGreaterThan(ROOM / 4 / topics.length - 2 * STEP);
    assertThat(Arrays.stream(topics).sum()).isLessThan(ROOM + ROOM / 50);
  }

  @Test
  void aModestTopicGoesOnWhenItsNodeGainsAReplica() {
    long[] topics = {0, 0};
    fill(topics, 0, Long.MAX_VALUE);
    var shares =
        new DeduplicationShares(HeapBudget.DEFAULT.deduplicationBytes(4), ROOM, topics[0], topics);

    assertThat(Math.min(shares.limit(), shares.capOf(1))).isGreaterThan(HONEST_BYTES);
  }

  private static void fill(long[] topics, int topic, long wanted) {
    while (topics[topic] < Math.min(wanted, limitOf(topics, topic))) {
      topics[topic] += STEP;
    }
  }

  private static long limitOf(long[] topics, int topic) {
    var shares = new DeduplicationShares(ROOM, ROOM, Arrays.stream(topics).sum(), topics);
    return Math.min(shares.limit(), shares.capOf(topic));
  }
}
