package dev.braid.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Rolling upgrades under load, between two builds whose log entries differ. Clients stay old. */
class UpgradeIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Set<Integer> upgraded = ConcurrentHashMap.newKeySet();

  @Test
  void aLoadedClusterIsUpgradedRolledBackAndUpgradedForGood(@TempDir Path scratch)
      throws Exception {
    String next = NextRelease.buildIn(scratch);
    cluster.start(
        3,
        Launch.DEFAULT.withJvmFlags(
            id -> upgraded.contains(id) ? List.of("-cp", next) : List.of()));
    List<LocalNode> nodes = cluster.processes.nodes();

    try (Load load = new Load(cluster.braid)) {
      for (LocalNode node : nodes) {
        assertThatThrownBy(() -> cluster.admin.raiseFormat(2))
            .hasMessageContaining("without format 2");
        restart(node, true, load);
      }
      load.split("merchant-1");
      nodes.forEach(node -> restart(node, false, load));
      assertThat(nodes).noneMatch(UpgradeIT::holdsTheNewField);

      nodes.forEach(node -> restart(node, true, load));
      cluster.admin.raiseFormat(2);
      Wait.until(() -> assertThat(nodes).allMatch(UpgradeIT::holdsTheNewField));
      load.split("merchant-2");

      LocalNode late = nodes.getFirst();
      late.stop();
      upgraded.remove(late.id());
      late.start();
      assertThatThrownBy(() -> late.awaitReady(Wait.LIMIT)).hasMessageContaining("format 2");
      restart(late, true, load);
      load.check();
    }
  }

  private void restart(LocalNode node, boolean upgrade, Load load) {
    node.stop();
    var _ = upgrade ? upgraded.add(node.id()) : upgraded.remove(node.id());
    node.start();
    node.awaitReady(Wait.LIMIT);
    cluster.awaitHealthy();
    load.awaitProgress();
  }

  private static boolean holdsTheNewField(LocalNode node) {
    try (Stream<Path> files = Files.walk(node.data())) {
      for (Path file : files.filter(it -> it.toString().endsWith(".log")).toList()) {
        if (Files.readString(file, ISO_8859_1).contains("added in format 2")) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
