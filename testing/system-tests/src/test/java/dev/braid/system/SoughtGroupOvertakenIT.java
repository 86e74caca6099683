package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A group is overtaken only if retention would drop a message that it is owed, and that it has left
 * unread for longer than its limit.
 *
 * <p>Trigger: a group with a limit is sought to a time, and its workers are not running yet. That
 * is the documented recovery of an overtaken group.
 *
 * <p>Cause: {@code Grants.addCursors} puts the cursor at {@code LaneIndex.offsetBefore}, a lower
 * bound that may be the start of the lane. Only a worker's progress moves it on. {@code
 * LaggingGroups.isOverLimit} measures the lag from that offset, and ignores {@code
 * Cursor.sinceMillis}; so messages from before the seek's time overtake the group. {@code
 * Feed.report} does allow for it, so the lag that is shown is under the limit.
 */
@Tag("slow")
class SoughtGroupOvertakenIT {
  private static final Duration RETENTION = Duration.ofSeconds(30);
  private static final Duration LIMIT = Duration.ofSeconds(28);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private volatile boolean sending = true;

  @AfterEach
  void stop() {
    sending = false;
  }

  @Test
  void controlAGroupThatIsSoughtToTheEndIsNotOvertakenWithinItsLimit() throws InterruptedException {
    seekAndWait(Optional.empty());
  }

  @Test
  void aGroupThatIsSoughtToATimeIsNotOvertakenWithinItsLimit() throws InterruptedException {
    seekAndWait(Optional.of(Duration.ofSeconds(13)));
  }

  /** A segment closes each second, so the first 32 are under one root of the lane's index. */
  private void seekAndWait(Optional<Duration> age) throws InterruptedException {
    cluster.start(1, Map.of("segment-bytes", "1MiB"));
    cluster.admin.createTopic(
        "pay", 1, TopicSettings.DEFAULT.withSplitting(false).withRetention(RETENTION));
    Producer producer = cluster.braid.producer("pay");
    Thread sender = Thread.startVirtualThread(() -> send(producer));
    Wait.millis(40_000);
    cluster.admin.ensureGroup("pay", "ledger", new GroupSettings(GroupSettings.END, true));
    cluster.admin.limitGroup("pay", "ledger", Optional.of(LIMIT));

    long from = System.currentTimeMillis() - age.orElse(Duration.ZERO).toMillis();
    cluster.admin.seekGroup("pay", "ledger", age.isPresent() ? from : GroupSettings.END);
    for (long owed = 0; owed < LIMIT.toMillis() - 5_000; Wait.millis(100)) {
      boolean overtaken = cluster.snapshot().group("pay", "ledger").isOvertaken();
      owed = System.currentTimeMillis() - from;
      assertThat(overtaken)
          .as("overtaken, with a limit of %s, when its oldest message is %,d ms old", LIMIT, owed)
          .isFalse();
    }
    sending = false;
    sender.join();
  }

  private void send(Producer producer) {
    for (; sending; Wait.millis(20)) {
      var _ = producer.send(Message.of("merchant", "order", new byte[21_000]));
    }
    producer.abort();
  }
}
