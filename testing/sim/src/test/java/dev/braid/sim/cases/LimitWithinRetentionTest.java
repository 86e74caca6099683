package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimWorker;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group with a limit is stopped only if retention would drop a message that it has not read.
 *
 * <p>Trigger 1: a topic that is retained by size has reached that size, and a group pauses for
 * longer than its limit. Cause: {@code LaggingGroups.isOverLimit} compares the size of the whole
 * topic with its retention, and not the size of what the group has yet to read. A topic at its size
 * is over it before each trim.
 *
 * <p>Trigger 2: a group with a limit is sought to a recent time, and has no workers for a moment,
 * as always after it was overtaken. Cause: its cursor starts at {@code LaneIndex.offsetBefore}, a
 * lower bound that may be as old as the lane's second run, and {@code isOverLimit} takes the
 * messages between that and the time for unread.
 */
class LimitWithinRetentionTest {
  private static final int BYTES_PER_SECOND = 20 * 1_000;
  private static final LogSettings SMALL_SEGMENTS =
      new LogSettings(128 << 10, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  /** Retention keeps 200 s of traffic, the limit is 10 s, and the group falls 30 s behind. */
  @ParameterizedTest(name = "retained by size: {0}")
  @ValueSource(booleans = {false, true})
  void aGroupThatIsWellWithinRetentionIsNotStopped(boolean bySize) {
    TopicSettings settings = TopicSettings.DEFAULT.withSplitting(false);
    Shop shop =
        new Shop(
            3,
            1,
            bySize
                ? settings.withRetentionBytes(200 * BYTES_PER_SECOND)
                : settings.withRetention(Duration.ofSeconds(200)),
            SMALL_SEGMENTS,
            Tuning.DEFAULT);
    Crew ledger = shop.ledger(1, 20_000);
    SimWorker worker = ledger.workers.getFirst();
    shop.admin.call(new Operation.LimitGroup(Shop.TOPIC, "ledger", 10_000), Result.Done.class);
    Traffic traffic = shop.everyone().ofBytes(1_000).at(20);
    shop.run(240);

    worker.setPaused(true);
    shop.run(30);
    worker.setPaused(false);
    traffic.stop();
    shop.run(10);

    long stored = shop.admin.read(shop.startingLanes.getFirst().id()).size();
    long unread = traffic.sends().stream().filter(it -> !ledger.hasHandled(it)).count();
    assertThat(traffic.sends()).allMatch(Sent::isSaved);
    assertThat(shop.admin.view().groups())
        .as("with %d unread, and the last %d still stored", unread, stored)
        .noneMatch(GroupInfo::isOvertaken);
    assertThat(unread).isZero();
  }

  /** Retention is 200 s, and the limit 100 s. The group is never owed anything older than 75 s. */
  @ParameterizedTest(name = "its workers are running: {0}")
  @ValueSource(booleans = {true, false})
  void aGroupThatIsSoughtToWithinItsLimitIsNotStopped(boolean running) {
    TopicSettings settings =
        TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(200));
    Shop shop = new Shop(3, 1, settings, SMALL_SEGMENTS, Tuning.DEFAULT);
    shop.everyone().ofBytes(1_000).at(20);
    shop.run(210);
    Crew ledger = shop.crew("ledger", new GroupSettings(GroupSettings.END, true));
    ledger.group.startAfresh();
    ledger.hire(running ? 1 : 0, 20_000);
    shop.admin.call(new Operation.LimitGroup(Shop.TOPIC, "ledger", 100_000), Result.Done.class);

    int stopped = 0;
    for (int i = 0; i < 30; i++) {
      long aMinuteAgo = shop.world.wallMillis() - 60_000;
      shop.admin.call(new Operation.SeekGroup(Shop.TOPIC, "ledger", aMinuteAgo), Result.Done.class);
      shop.run(15);
      stopped += shop.admin.view().groups().getFirst().isOvertaken() ? 1 : 0;
    }

    assertThat(stopped).as("of 30 seeks, those after which it was overtaken").isZero();
  }
}
