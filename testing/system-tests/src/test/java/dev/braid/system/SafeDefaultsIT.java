package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Ports;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A command that would lose messages needs a flag, and one that did less than asked says so. */
@Tag("slow")
class SafeDefaultsIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Release braid;
  private String seeds;

  @BeforeEach
  void unpack(@TempDir Path folder) throws IOException {
    braid = new Release(folder);
  }

  @Test
  void unreadMessagesAreDeletedOnlyByForce() {
    start(1);
    braid.succeed("produce pay" + seeds, "1\n2\n3\n");
    assertThat(braid.fail(1, "topic delete pay" + seeds, "")).contains("3 messages", "--force");
    String consume = "consume pay --group ledger --from beginning" + seeds;
    assertThat(braid.succeed(consume + " --count 1", "").err()).doesNotContain("--from");
    Wait.until(
        () ->
            assertThat(braid.fail(1, "topic delete pay" + seeds, ""))
                .contains("ledger has 2 unread"));
    assertThat(braid.fail(1, "group delete pay ledger" + seeds, ""))
        .contains("2 unread", "--force");

    Release.Ended again = braid.succeed(consume + " --count 2", "");
    assertThat(again.out()).isEqualTo("2\n3\n");
    assertThat(again.err()).contains("--from did nothing");

    cluster.admin.ensureGroup("pay", "audit", GroupSettings.DEFAULT);
    assertThat(braid.fail(1, "topic delete pay" + seeds, "")).contains("--force");
    braid.text("group delete pay audit --force" + seeds);
    braid.text("topic delete pay" + seeds);
    assertThat(braid.fail(1, "topic delete pay" + seeds, "")).contains("no topic");
  }

  /** In a lane of many slices the lag is an estimate, which rounds one new message to none. */
  @Test
  void theLastMessageOfASlicedLaneIsNotDeleted() {
    start(1);
    cluster.admin.createTopic("sale", 1, TopicSettings.DEFAULT.withSplitting(false));
    CountDownLatch mayFinish = new CountDownLatch(1);
    List<Worker> workers = new ArrayList<>();
    try (Producer producer = cluster.braid.producer("sale")) {
      for (int i = 0; i < 6; i++) {
        workers.add(workerThatHoldsTheLast(mayFinish));
        workers.getLast().ready().join();
      }
      // Slices rejoin once they have caught up, which may be before the lag is next seen.
      Wait.until(() -> assertThat(afterABacklog(producer).lanes()).anyMatch(it -> it.slices() > 2));
      producer.send(Message.of("shop", "last", new byte[0])).join();

      assertThat(braid.fail(1, "topic delete sale" + seeds, "")).contains("unread");
    } finally {
      mayFinish.countDown();
      workers.forEach(Worker::close);
    }
    braid.text("topic delete sale" + seeds);
  }

  /** Sends a backlog, and returns the first view in which the group has handled it. */
  private GroupLag afterABacklog(Producer producer) {
    for (int i = 0; i < 4_000; i++) {
      var _ = producer.send(Message.of("shop", "order-" + i % 500, new byte[0]));
    }
    producer.flush();
    AtomicReference<GroupLag> seen = new AtomicReference<>();
    Wait.until(() -> assertThat(seen.updateAndGet(_ -> lag()).group().lagMessages()).isZero());
    return seen.get();
  }

  private Worker workerThatHoldsTheLast(CountDownLatch mayFinish) {
    return cluster.braid.worker(
        "sale",
        "ledger",
        WorkerOptions.DEFAULT,
        delivery -> {
          Thread.sleep(10);
          if (delivery.message().subKey().equals("last")) {
            mayFinish.await();
          }
        });
  }

  private GroupLag lag() {
    Snapshot now = cluster.snapshot();
    return GroupLag.of(now, now.topic("sale"), now.group("sale", "ledger"));
  }

  @Test
  void whatMayBeUnreadIsNotDeleted() {
    start(3);
    cluster.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    cluster.processes.node(2).kill();
    cluster.processes.node(3).kill();
    Wait.until(() -> assertThat(cluster.snapshot().isStale()).isTrue());

    assertThat(braid.fail(1, "topic delete pay" + seeds, "")).contains("may have unread");
    assertThat(braid.fail(1, "group delete pay ledger" + seeds, "")).contains("may have unread");
  }

  @Test
  void produceSkipsBlankLinesAndSaysWhichItSaved() {
    start(1);
    String produce = "produce pay --json" + seeds;
    String good = "{\"value\":1}\r\n";
    assertThat(braid.succeed(produce, "\ufeff\n" + good + " \t\r\n" + good + "\n\n").out())
        .contains("\"saved\":2");
    assertThat(braid.fail(1, produce, good + "\n" + good + "{oops\n" + good))
        .contains("\"saved\":2", "\"line\":4", "\"lines_read\":4")
        .contains("\"saved_lines\":[{\"first\":1,\"last\":3}]");
    assertThat(braid.fail(1, "produce pay" + seeds, "a\n\n" + "x".repeat(2 << 20) + "\nb\n"))
        .contains("Saved 2 messages: lines 1 to 2. Nothing after line 3 was sent.");
    assertThat(braid.json("topic describe pay" + seeds).at("/topic/messages").asInt()).isEqualTo(6);
  }

  @Test
  void twoNodesFoundAClusterOnlyIfOneCopyIsAccepted() {
    String up = "cluster up --nodes 2 --port " + Ports.reserve(2);
    try {
      assertThat(braid.fail(1, up, "")).contains("one copy", "--unreplicated");
      assertThat(braid.text(up + " --unreplicated")).contains("2 nodes serve", "unreplicated");
    } finally {
      braid.run("cluster down", "");
    }
  }

  private void start(int nodes) {
    cluster.start(nodes, Map.of());
    cluster.admin.createTopic("pay", 4, TopicSettings.DEFAULT);
    seeds = " --timeout 90s --seeds " + cluster.seeds();
  }
}
