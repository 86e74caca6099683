package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * 'group release' must not say that a parked sub-key is not parked. It did whenever the lane's
 * leader did not answer the command's one inspection, which is also what it says once a release is
 * over.
 */
@Tag("slow")
class UnansweredReleaseIT {
  private static final String UNREPORTED = "nothing was done: " + Snapshot.UNREPORTED;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Release release;

  @Test
  void whileTheLanesLogHasNoLeader(@TempDir Path folder) throws Exception {
    long lane = park(folder);
    var log = cluster.admin.cluster().log(Ids.logOf(lane)).orElseThrow();
    LocalNode leader = cluster.processes.node(log.leader());
    leader.kill();
    cluster.processes.node(leader.id() % 3 + 1).kill();

    Release.Ended ended = braid("group release pay ledger shop order-1");

    cluster.processes.start();
    Wait.until(() -> assertThat(ledger().parked()).hasSize(1));
    assertThat(ended.status()).isNotZero();
    assertThat(ended.err()).doesNotContain("has not parked");
  }

  /** The control. */
  @Test
  void whileAllIsWell(@TempDir Path folder) throws Exception {
    park(folder);
    Release.Ended ended = onceReported("group release pay ledger shop order-1");
    assertThat(ended.out()).contains("Released");
  }

  private long park(Path folder) throws Exception {
    release = new Release(folder);
    cluster.start(3, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    cluster
        .braid
        .worker(
            "pay",
            "ledger",
            delivery -> {
              throw new IllegalArgumentException("a bad amount");
            })
        .ready()
        .join();
    cluster.admin.setDeadLetters("pay", "ledger", "pay.dead", DeadLetterPolicy.MANUAL);
    cluster
        .braid
        .producer("pay")
        .send(Message.of("shop", "order-1", "12,50".getBytes(UTF_8)))
        .join();
    GroupLag stuck = Wait.reading(this::ledger, it -> assertThat(it.stuck()).hasSize(1));
    String command = "group dead-letter pay ledger " + stuck.stuck().getFirst().id();
    assertThat(onceReported(command).status()).isZero();
    GroupLag parked = Wait.reading(this::ledger, it -> assertThat(it.parked()).hasSize(1));
    return parked.parked().getFirst().lane();
  }

  /** A command inspects once, and may do so while the lane's log is changing leaders. */
  private Release.Ended onceReported(String command) {
    return Wait.reading(
        () -> braid(command), it -> assertThat(it.err()).doesNotContain(UNREPORTED));
  }

  private GroupLag ledger() {
    Snapshot now = cluster.snapshot();
    return GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger"));
  }

  private Release.Ended braid(String command) {
    return release.run(command + " --timeout 10s --seeds " + cluster.seeds(), "");
  }
}
