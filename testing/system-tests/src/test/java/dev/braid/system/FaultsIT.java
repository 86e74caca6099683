package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.LocalNode;
import dev.braid.view.Health;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nodes fail under load, and lanes split between the failures. Traffic must go on while a majority
 * is up, and every test ends with a check of its whole history.
 */
class FaultsIT {
  /** Small segments, so that a few seconds bring checkpoints, compression and copies of files. */
  private static final Map<String, String> SMALL =
      Map.of("segment-bytes", "512KiB", "compress-after-millis", "1000");

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private Load load;

  @AfterEach
  void stopLoad() {
    if (load != null) {
      load.close();
    }
  }

  @Test
  void eachNodeIsKilled() throws Exception {
    toEachNode(LocalNode::kill, LocalNode::start);
  }

  @Test
  void eachNodeIsPaused() throws Exception {
    toEachNode(LocalNode::pause, LocalNode::resume);
  }

  @Test
  void eachNodeIsStopped() throws Exception {
    toEachNode(LocalNode::stop, LocalNode::start);
    for (LocalNode node : nodes()) {
      assertThat(node.log())
          .content()
          .contains("has stopped")
          .doesNotContain("could not hand over");
    }
  }

  /** By the end, no disk that acknowledged the first messages is left. */
  @Test
  void eachDiskIsWiped() throws Exception {
    toEachNode(LocalNode::wipe, LocalNode::start);
  }

  @Test
  void allNodesAreKilledThenPausedThenStoppedAtOnce() throws Exception {
    start(3, SMALL);
    cluster.processes.kill();
    cluster.processes.start();
    recover(1);
    nodes().forEach(LocalNode::pause);
    Wait.millis(3_000);
    nodes().forEach(LocalNode::resume);
    recover(2);
    cluster.processes.stop();
    cluster.processes.start();
    recover(3);
    load.check();
  }

  @Test
  void aSingleNodeIsKilled() throws Exception {
    start(1, SMALL);
    load.split("merchant-1");
    node(1).kill();
    node(1).start();
    load.check();
  }

  /** Only nodes 1 and 2 save some messages. Node 1 then forgets them, and meets node 3 alone. */
  @Test
  void anOldCopyOfADiskComesBack(@TempDir Path backup) throws Exception {
    start(3, SMALL);
    node(1).kill();
    copy(node(1).data(), backup);
    node(1).start();
    recover(1);
    node(3).kill();
    load.awaitProgress();
    node(2).kill();
    node(1).wipe();
    copy(backup, node(1).data());
    node(1).start();
    node(3).start();
    awaitHealthSays("is waiting");
    Wait.millis(3_000); // Time enough to elect a leader, were they wrong enough to.
    node(2).start();
    recover(2);
    load.check();
  }

  /** Every segment that node 1 has is damaged. With node 2 then gone, what it mended is needed. */
  @Test
  void aDamagedDiskIsMended() throws Exception {
    start(3, SMALL);
    Wait.until(() -> assertThat(node(1).data()).isDirectoryRecursivelyContaining("glob:**.index"));
    node(1).kill();
    try (Stream<Path> paths = Files.walk(node(1).data())) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".log")).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        for (int at = 100; at < bytes.length; at += 10_000) {
          bytes[at] ^= 1;
        }
        Files.write(file, bytes);
      }
    }
    node(1).start();
    recover(1);
    node(2).kill();
    load.check();
  }

  @Test
  void aNodeThatRestartsWhileAnotherIsDownWaitsUntilVouchedFor() throws Exception {
    start(3, SMALL);
    node(3).kill();
    load.awaitProgress();
    node(2).kill();
    node(2).start();
    awaitHealthSays("node 2's replica of log 1 is waiting");
    cluster.admin.vouch(node(2).address(), "a test");
    load.check();
    assertThat(node(2).log()).content().contains("a test");
  }

  @Test
  void aNodeIsAddedAndAnotherIsDrained() throws Exception {
    start(3, SMALL);
    cluster.processes.add().awaitReady(Wait.LIMIT);
    cluster.admin.drainNode(1, true);
    Wait.until(() -> assertThat(logsOn(1)).isEmpty());
    node(1).wipe();
    recover(1);
    node(2).kill(); // The new node is now in every majority.
    load.check();
  }

  @Test
  void aNodeThatIsGoneForGoodIsReplaced() throws Exception {
    start(4, Map.of("segment-bytes", "512KiB", "replace-after-millis", "3000"));
    node(1).wipe();
    Wait.until(() -> assertThat(logsOn(1)).isEmpty());
    Health healthy = cluster.awaitHealthy(); // The controller forgets a node that it has replaced.
    assertThat(healthy.logs()).allSatisfy(log -> assertThat(log.inSync()).containsExactly(2, 3, 4));
    node(2).kill();
    Wait.until(() -> assertThat(health().problems()).containsExactlyElementsOf(withoutNode2()));
    load.check();
  }

  /** All that is wrong when nodes 2, 3 and 4 hold every log, and node 2 dies. */
  private List<String> withoutNode2() {
    return Stream.concat(
            Stream.of("node 2 does not answer at " + node(2).address()),
            cluster.admin.cluster().logs().stream()
                .map(log -> "log " + log.id() + " is in sync only on nodes [3, 4] of [2, 3, 4]"))
        .toList();
  }

  private void toEachNode(Consumer<LocalNode> harm, Consumer<LocalNode> heal) throws Exception {
    start(3, SMALL);
    for (LocalNode node : nodes()) {
      harm.accept(node);
      load.awaitProgress();
      heal.accept(node);
      recover(node.id());
    }
    load.check();
  }

  private void start(int nodes, Map<String, String> settings) {
    cluster.start(nodes, settings);
    load = new Load(cluster.braid);
  }

  /** Ends with a split, so that the next fault finds producers and workers still crossing it. */
  private void recover(int merchant) {
    cluster.awaitHealthy();
    load.awaitProgress();
    load.split("merchant-" + merchant);
  }

  private void awaitHealthSays(String text) {
    Wait.until(() -> assertThat(health().text()).contains(text));
  }

  private Health health() {
    return Health.of(cluster.snapshot());
  }

  private List<Integer> logsOn(int node) {
    return new Snapshot(cluster.admin.cluster(), List.of()).logsOn(node);
  }

  private List<LocalNode> nodes() {
    return cluster.processes.nodes();
  }

  private LocalNode node(int id) {
    return cluster.processes.node(id);
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        if (Files.isDirectory(path)) {
          Files.createDirectories(to.resolve(from.relativize(path)));
        } else {
          Files.copy(path, to.resolve(from.relativize(path)));
        }
      }
    }
  }
}
