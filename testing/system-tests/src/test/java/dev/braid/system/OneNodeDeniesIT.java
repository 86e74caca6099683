package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node starts with an old copy of the rules, which does not name a group's workers. */
class OneNodeDeniesIT {
  private static final String TOPIC = "payments";
  private static final int MESSAGES = 100;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path scratch;

  @ParameterizedTest(name = "its rules are old: {0}")
  @ValueSource(booleans = {false, true})
  void aGroupOutlivesOneNodeWithOldRules(boolean old) throws IOException {
    Authority authority = cluster.startSecure(3, Map.of());
    Path oldRules = Files.copy(authority.rules(), scratch.resolve("access.rules"));
    Path credentials = authority.client("ledger");
    authority.addRule("allow ledger consume payments group ledger");
    cluster.admin.createTopic(TOPIC, 6, TopicSettings.DEFAULT);
    Wait.millis(3_000); // Every node has reread its rules.

    AtomicInteger handled = new AtomicInteger();
    try (Braid braid = cluster.connect(credentials)) {
      List<Worker> workers = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        workers.add(braid.worker(TOPIC, "ledger", _ -> handled.incrementAndGet()));
        workers.getLast().ready().join();
      }

      // It has handed over its logs, and is too young to be given any back.
      LocalNode node = cluster.processes.node(3);
      node.stop();
      node.start("--access=" + (old ? oldRules : authority.rules()));
      node.awaitReady(Wait.LIMIT);
      Wait.millis(2_000);
      long led =
          cluster.admin.inspect(cluster.admin.cluster()).stream()
              .filter(report -> report.node() == node.id())
              .flatMap(report -> report.replicas().stream())
              .filter(replica -> replica.role() == NodeReport.Role.LEADER)
              .count();
      node.stop();
      cluster.processes.start(); // With the right rules.
      cluster.awaitHealthy();

      Producer producer = cluster.braid.producer(TOPIC);
      for (int i = 0; i < MESSAGES; i++) {
        producer.send(Message.of("merchant-" + i, "order", new byte[8])).join();
      }
      for (int i = 0; i < 200 && handled.get() < MESSAGES; i++) {
        Wait.millis(100);
      }
      List<Throwable> ends =
          workers.stream()
              .filter(worker -> worker.stopped().isCompletedExceptionally())
              .map(worker -> worker.stopped().exceptionNow())
              .toList();
      assertThat(handled.get())
          .as("messages handled; the node led %d logs, and workers ended with %s", led, ends)
          .isGreaterThanOrEqualTo(MESSAGES);
    }
  }
}
