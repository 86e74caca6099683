package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code StaleLeaderOvertakesTest}, with SIGSTOP. A leader is frozen for longer than a group's
 * limit, while the group keeps up under the next leader. As it wakes, it judges the group by its
 * old cursor and its new clock, and the controller believes it.
 */
@Tag("slow")
class FrozenLeaderIT {
  private static final String TOPIC = "payments";
  private static final String GROUP = "ledger";
  private static final Duration LIMIT = Duration.ofSeconds(8);
  private static final int FREEZES = 8;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @ParameterizedTest(name = "frozen for {0} s")
  @ValueSource(ints = {4, 11})
  @KnownBug(value = "stale-leader-overtakes", cases = "11", sometimes = true)
  void aGroupThatKeepsUpIsNotOvertaken(int seconds) {
    cluster.start(3, Map.of());
    cluster.admin.createTopic(
        TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false).withRetention(LIMIT));
    AtomicInteger sent = new AtomicInteger();
    AtomicInteger handled = new AtomicInteger();
    Worker worker = cluster.braid.worker(TOPIC, GROUP, _ -> handled.incrementAndGet());
    worker.ready().join();
    cluster.admin.limitGroup(TOPIC, GROUP, Optional.of(LIMIT));
    Producer producer = cluster.braid.producer(TOPIC);
    AtomicBoolean over = new AtomicBoolean();
    Thread.ofVirtual()
        .start(
            () -> {
              while (!over.get()) {
                var _ = producer.send(Message.of("m" + sent.incrementAndGet(), "", new byte[8]));
                Wait.millis(10);
              }
            });

    try {
      for (int freeze = 1; freeze <= FREEZES; freeze++) {
        Wait.millis(5_000 + freeze * 37);
        LocalNode leader = aLeaderOfLanesOnly();
        leader.pause();
        Wait.millis(seconds * 1_000L);
        assertThat(handled.get()).as("the group keeps up").isGreaterThan(sent.get() - 50);
        leader.resume();
        Wait.millis(2_000);
        assertThat(cluster.admin.cluster().groups())
            .as("after freeze %d", freeze)
            .noneMatch(GroupInfo::isOvertaken);
      }
    } finally {
      over.set(true);
    }
  }

  private LocalNode aLeaderOfLanesOnly() {
    int id = Wait.untilNot(Ids.NO_NODE, () -> leaderOfLanesOnly(cluster.admin.cluster().logs()));
    return cluster.processes.node(id);
  }

  private static int leaderOfLanesOnly(List<LogInfo> logs) {
    return logs.stream()
        .map(LogInfo::leader)
        .filter(node -> node != logs.get(Ids.CONTROLLER_LOG).leader())
        .findFirst()
        .orElse(Ids.NO_NODE);
  }
}
