package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Ports;
import dev.braid.view.Health;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code cluster health} "ends with 0 only if" the cluster is well. These clusters can store no
 * message at all, or cannot deliver what they stored: a founding has stopped short, the disks have
 * filled up to a large reserve, or a segment is damaged on every node.
 */
@Tag("slow")
class FalseHealthIT {
  private static final int MESSAGES = 200;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void controlAFoundedClusterIsHealthyAndTakesATopic(@TempDir Path folder) throws IOException {
    assertThat(foundThreeNodes(folder, 3, true)).isTrue();
  }

  @Test
  void aClusterThatStillWaitsForItsFirstNodesIsNotHealthy(@TempDir Path folder) throws IOException {
    foundThreeNodes(folder, 5, true);
  }

  @Test
  void aClusterWhoseNodesHaveOneHostNameIsNotHealthy(@TempDir Path folder) throws IOException {
    foundThreeNodes(folder, 3, false);
  }

  /** Says whether a topic could be created. If not, health must not end with 0. */
  private boolean foundThreeNodes(Path folder, int format, boolean apart) throws IOException {
    Release release = new Release(folder);
    int port = Ports.reserve(3);
    String seeds = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2);
    for (int id = 1; id <= 3; id++) {
      String command =
          "server --id %d --listen 127.0.0.1:%d --seeds %s --data data-%d --format %d"
              .formatted(id, port + id - 1, seeds, id, format);
      nodes.add(
          release
              .command(command + (apart ? " --machine machine-" + id : ""))
              .redirectErrorStream(true)
              .redirectOutput(folder.resolve(id + ".log").toFile())
              .start());
    }
    Release.Ended create = release.run("topic create pay --timeout 20s --seeds " + seeds, "");
    if (create.status() == 0) {
      Wait.until(() -> release.text("cluster health --seeds " + seeds));
      return true;
    }
    Release.Ended health = release.run("cluster health --seeds " + seeds, "");
    assertThat(health.status()).as("%s%n%s", create.err(), health.out()).isNotZero();
    return false;
  }

  @Test
  void controlAClusterWithRoomIsHealthyAndSaves() {
    cluster.start(3, Map.of("disk-reserve-bytes", "2GiB"));
    assertThat(errorOfASend()).isEmpty();
  }

  /** A reserve that is over the free space is a disk that has filled up to its reserve. */
  @Test
  void aClusterWhoseDisksRefuseEveryMessageIsNotHealthy() throws IOException {
    long reserve = Files.getFileStore(Path.of(".")).getUsableSpace() + (20L << 30);
    cluster.start(3, Map.of());
    cluster.processes.stop();
    cluster.processes.nodes().forEach(node -> node.start("--disk-reserve-bytes=" + reserve));
    cluster.processes.awaitReady();

    String error = errorOfASend();
    assertThat(error).contains("are full");
    Health health = Health.of(cluster.snapshot());
    assertThat(health.status())
        .as("%s%n%s", error, health.text())
        .isNotEqualTo(Health.Status.HEALTHY);
  }

  @Test
  void controlDamageOnOneNodeIsMendedAndTheClusterIsHealthy() throws IOException {
    AtomicInteger handled = damageASegmentOn(List.of(1));
    Wait.until(() -> assertThat(handled).hasValueGreaterThanOrEqualTo(MESSAGES));
    cluster.awaitHealthy();
  }

  @Test
  void aClusterWithDamageThatCannotBeMendedIsNotHealthy() throws IOException {
    AtomicInteger handled = damageASegmentOn(List.of(1, 2, 3));
    Wait.millis(20_000);
    List<String> details =
        cluster.admin.inspect(cluster.admin.cluster()).stream()
            .flatMap(report -> report.replicas().stream())
            .map(NodeReport.OfReplica::detail)
            .filter(detail -> !detail.isEmpty())
            .toList();
    assertThat(handled).hasValueLessThan(MESSAGES);
    Health health = Health.of(cluster.snapshot());
    assertThat(health.status())
        .as("%s of %d are delivered; nodes say %s%n%s", handled, MESSAGES, details, health.text())
        .isNotEqualTo(Health.Status.HEALTHY);
  }

  /** Then starts a group, and counts what it is given. */
  private AtomicInteger damageASegmentOn(List<Integer> victims) throws IOException {
    cluster.start(
        3,
        Map.of("segment-bytes", "1MiB", "cache-bytes", "1MiB", "compress-after-millis", "3600000"));
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    Producer producer = cluster.braid.producer("pay");
    for (int i = 0; i < MESSAGES; i++) {
      producer.send(Message.of("merchant", "order-" + i, new byte[50_000])).join();
    }
    cluster.awaitHealthy();
    String folder = "log-" + cluster.admin.cluster().lanes().getFirst().log() + "-";
    for (int victim : victims) {
      try (Stream<Path> files = Files.walk(cluster.processes.node(victim).data())) {
        Path segment =
            files
                .filter(it -> it.toString().contains(folder) && it.endsWith("0000000003.log"))
                .findAny()
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
          file.seek(500_000);
          file.writeBytes("damage");
        }
      }
    }
    AtomicInteger handled = new AtomicInteger();
    cluster.braid.worker("pay", "ledger", _ -> handled.incrementAndGet());
    return handled;
  }

  private String errorOfASend() {
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    return cluster
        .braid
        .producer("pay", ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(10)))
        .send(Message.of("merchant", "order", new byte[1]))
        .handle((_, failure) -> failure == null ? "" : failure.getMessage())
        .join();
  }
}
