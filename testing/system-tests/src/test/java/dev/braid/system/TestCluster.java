package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.knownbugs.ExpectedFailure;
import dev.braid.protocol.model.Address;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import dev.braid.view.Health;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A cluster for one test, and a client of it. No node may log an error. */
final class TestCluster implements BeforeEachCallback, AfterEachCallback {
  LocalCluster processes;
  Braid braid;
  Admin admin;

  private Path folder;

  @Override
  public void beforeEach(ExtensionContext test) throws IOException {
    Path clusters = Files.createDirectories(Path.of("target", "clusters"));
    folder = Files.createTempDirectory(clusters, test.getRequiredTestMethod().getName() + "-");
  }

  void start(int nodes, Map<String, String> settings) {
    start(nodes, Launch.DEFAULT.withSettings(settings));
  }

  void start(int nodes, Launch launch) {
    processes = LocalCluster.found(folder, nodes, launch);
    connectPlainly();
  }

  private void connectPlainly() {
    braid = Braid.builder().seeds(processes.seeds()).threads(2).timeout(Wait.LIMIT).build();
    admin = braid.admin();
    awaitHealthy();
  }

  /** On the three data folders in an archive. Returns where it was unpacked. */
  Path startOn(Path archive, Map<String, String> settings) throws Exception {
    return startOn(archive, 3, settings);
  }

  Path startOn(Path archive, int nodes, Map<String, String> settings) throws Exception {
    processes = LocalCluster.found(folder, nodes, Launch.DEFAULT.withSettings(settings));
    processes.kill();
    processes.nodes().forEach(LocalNode::wipe);
    Files.copy(archive, folder.resolve("old.tar.gz"));
    SampleFolders.run(folder, "tar -xzf old.tar.gz && rm old.tar.gz");
    processes.start();
    connectPlainly();
    return folder;
  }

  /** With TLS and rules. The test's own client is the admin. */
  Authority startSecure(int nodes, Map<String, String> settings) {
    return startSecure(nodes, Launch.DEFAULT.withSettings(settings));
  }

  Authority startSecure(int nodes, Launch launch) {
    processes = LocalCluster.found(folder, nodes, launch, true);
    Authority authority = processes.authority().orElseThrow();
    braid = connect(authority.client(Authority.ADMIN));
    admin = braid.admin();
    awaitHealthy();
    return authority;
  }

  Braid connect(Path credentials) {
    return Braid.builder()
        .seeds(processes.seeds())
        .credentials(credentials)
        .threads(2)
        .timeout(Wait.LIMIT)
        .build();
  }

  String seeds() {
    return processes.seeds().stream().map(Address::toString).collect(Collectors.joining(","));
  }

  Snapshot snapshot() {
    return Snapshot.take(admin);
  }

  void awaitFormat(int format) {
    Wait.until(
        () ->
            assertThat(admin.inspect(admin.cluster()))
                .map(it -> it.version().format())
                .hasSameSizeAs(processes.nodes())
                .containsOnly(format));
  }

  /** Returns the reading that was healthy. In the next one, a log may be between two leaders. */
  Health awaitHealthy() {
    return Wait.reading(
        () -> Health.of(snapshot()),
        it -> assertThat(it.status()).as("%s", it.text()).isEqualTo(Health.Status.HEALTHY));
  }

  @Override
  public void afterEach(ExtensionContext test) throws IOException {
    if (processes == null) {
      return;
    }
    processes.close();
    if (braid != null) {
      braid.close();
    }
    for (LocalNode node : processes.nodes()) {
      List<String> lines = Files.readAllLines(node.log());
      ExpectedFailure.check(
          test,
          () ->
              assertThat(lines)
                  .as("%s", node.log())
                  .filteredOn(line -> line.contains(" ERROR ") || line.contains("OutOfMemoryError"))
                  .isEmpty());
    }
    if (test.getExecutionException().isEmpty()) {
      processes.delete();
      Files.deleteIfExists(folder.resolve(SampleFolders.DELIVERED));
      Files.delete(folder);
    }
  }
}
