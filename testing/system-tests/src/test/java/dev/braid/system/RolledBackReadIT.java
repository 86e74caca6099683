package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A node's only disk goes back, and the lane then grows past what had been read or archived. */
class RolledBackReadIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  @Test
  void aBookmarkOrAnArchiveOfTheLostHistoryIsRefusedAndAnEarlierBookmarkIsNot() throws Exception {
    Release release = new Release(folder);
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    String online = " pay --timeout 60s --seeds " + cluster.seeds();
    String read = "read --json" + online;
    String place = " --archive " + Files.createDirectory(folder.resolve("archive"));
    LocalNode node = cluster.processes.nodes().getFirst();
    send(2);
    release.succeed(read + " --bookmark early", "");
    Process copier = release.command("archive run" + online + place).start();
    try {
      awaitArchived(release, place, 2);
      node.stop();
      FaultsIT.copy(node.data(), folder.resolve("backup"));
      cluster.processes.start();
      send(3);
      awaitArchived(release, place, 5);
    } finally {
      copier.destroyForcibly().onExit().join();
    }
    assertThat(release.text(read + " --bookmark late")).hasLineCount(5);
    assertThat(release.text(read + place)).hasLineCount(5);
    node.kill();
    node.wipe();
    FaultsIT.copy(folder.resolve("backup"), node.data());
    cluster.processes.start();
    send(7);

    assertThat(release.fail(1, read + " --bookmark late", "")).contains("has gone back");
    assertThat(release.fail(1, read + place, "")).contains("has gone back");
    assertThat(release.text(read + " --bookmark early")).hasLineCount(7);
  }

  @Test
  void aBookmarkOfTheLostHistoryIsRefusedByAnArchiveOfTheNewOne() throws Exception {
    Release release = new Release(folder);
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    String online = " pay --timeout 60s --seeds " + cluster.seeds();
    String place = " --archive " + Files.createDirectory(folder.resolve("archive"));
    LocalNode node = cluster.processes.nodes().getFirst();
    send(2);
    release.succeed("read --bookmark early" + online, "");
    node.stop();
    FaultsIT.copy(node.data(), folder.resolve("backup"));
    cluster.processes.start();
    send(3);
    release.succeed("read --bookmark late" + online, "");
    node.kill();
    node.wipe();
    FaultsIT.copy(folder.resolve("backup"), node.data());
    cluster.processes.start();
    send(7);
    Process copier = release.command("archive run" + online + place).start();
    try {
      awaitArchived(release, place, 9);
    } finally {
      copier.destroyForcibly().onExit().join();
    }

    String offline = "read pay --json --offline" + place;
    assertThat(release.fail(1, offline + " --bookmark late", "")).contains("has gone back");
    assertThat(release.text(offline + " --bookmark early")).hasLineCount(7);
  }

  @Test
  void aBookmarkThatFoundALaneRetiredIsRefusedOnceThatIsOpenAgain() throws Exception {
    Release release = new Release(folder);
    cluster.start(1, Map.of("producer-window-millis", "10000")); // Lanes are retired after this.
    cluster.admin.createTopic(
        "pay", 1, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(3)));
    String online = " --timeout 60s --seeds " + cluster.seeds();
    String read = "read pay --bookmark place" + online;
    long root = cluster.admin.cluster().lanes().getFirst().id();
    LocalNode node = cluster.processes.nodes().getFirst();
    node.stop();
    FaultsIT.copy(node.data(), folder.resolve("backup"));
    cluster.processes.start();
    release.succeed("lane split " + root + online, "");
    Wait.until(() -> assertThat(cluster.admin.cluster().lanes()).noneMatch(it -> it.id() == root));
    release.succeed(read, "");
    release.succeed(read, "");
    node.kill();
    node.wipe();
    FaultsIT.copy(folder.resolve("backup"), node.data());
    cluster.processes.start();

    assertThat(release.fail(1, read, "")).contains("has gone back");
  }

  private static void awaitArchived(Release release, String place, int count) {
    Wait.until(
        () ->
            assertThat(release.run("read pay --json --offline" + place, "").out())
                .hasLineCount(count));
  }

  private void send(int count) {
    try (Producer producer =
        cluster.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      for (int i = 0; i < count; i++) {
        producer.send(Message.of("shop", "order", new byte[1])).join();
      }
    }
  }
}
