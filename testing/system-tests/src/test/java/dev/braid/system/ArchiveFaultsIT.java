package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Index;
import dev.braid.archive.store.Store;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.history.Offsets;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every acknowledged message is in the cluster, or can be read from the archive. */
@Tag("slow")
class ArchiveFaultsIT {
  private static final String AHEAD = "faketime --exclude-monotonic -f +365d ";

  @RegisterExtension final TestCluster east = new TestCluster();
  @RegisterExtension final TestCluster west = new TestCluster();
  @TempDir Path folder;

  private final List<Process> copiers = new ArrayList<>();
  private Release release;
  private Archive archive;

  @BeforeEach
  void startCluster() throws IOException {
    release = new Release(folder);
    archive = new Archive(Store.at(folder + "/braid-archive", Optional.empty()), "pay");
    east.start(1, Map.of());
    release.environment.put("BRAID_SEEDS", east.seeds());
    east.admin.createTopic(
        "pay", 1, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofMillis(1)));
  }

  @AfterEach
  void stopCopiers() {
    for (Process copier : copiers) {
      if (copier.isAlive()) { // Or its ID may be another test's by now.
        copier.descendants().forEach(ProcessHandle::destroyForcibly);
      }
      copier.destroyForcibly().onExit().join();
    }
  }

  @Test
  void aBacklogIsArchivedInSmallObjects() throws IOException {
    east.admin.alterTopic("pay", TopicSettings.DEFAULT.withSplitting(false));
    east.admin.splitLane(east.admin.cluster().lanes().getFirst().id(), 16);
    byte[] value = new byte[100_000];
    try (Producer producer =
        east.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      for (int i = 0; i < 1_500; i++) {
        ThreadLocalRandom.current().nextBytes(value);
        var sent = producer.send(Message.of("shop" + i, "order", value));
        if (i % 50 == 0) {
          sent.join();
        }
      }
    }
    startArchive("");
    Wait.until(
        () ->
            assertThat(archive.newest().archived().stream().mapToLong(Offsets.Row::offset).sum())
                .isEqualTo(1_500));

    try (var files = Files.walk(folder.resolve("braid-archive"))) {
      assertThat(files.mapToLong(it -> it.toFile().length()).max().orElseThrow())
          .isLessThan(10 << 20);
    }
  }

  @Test
  void anArchiveThatCannotGoOnCommitsNothingMore() throws IOException {
    startArchive("");
    sendAndArchive(1);
    stopCopiers();
    assertThat(release.shell("cp -a braid-archive snapshot").status()).isZero();
    startArchive("");
    sendAndArchive(2);
    stopCopiers();
    assertThat(release.shell("rm -r braid-archive && mv snapshot braid-archive").status()).isZero();
    assertThat(release.fail(1, "archive status pay", "")).contains("offsets 1 to 1");

    send();
    for (int restart = 0; restart < 3; restart++) {
      assertThat(release.fail(1, "archive run pay", "")).contains("braid-archive/pay");
    }
    assertThat(release.text("read pay").lines()).hasSize(1);
  }

  @Test
  void aSwitchWaitsForAnArchiveAndKeepsGroupsThatAreNamedLikeOne() throws IOException {
    west.start(1, Map.of());
    String sites = " --timeout 60s --from %s --to %s".formatted(east.seeds(), west.seeds());
    east.admin.ensureGroup("pay", "archive-20270108", GroupSettings.DEFAULT.withStrict(false));
    east.admin.ensureGroup("pay", "mirror-20270108", GroupSettings.DEFAULT);
    startArchive("");
    stopCopiers();
    start("./braid mirror run pay" + sites, "mirroring pay");
    send();

    assertThat(release.fail(1, "mirror switch pay --wait 10s" + sites, ""))
        .contains("Nothing was changed");
    startArchive("");
    release.succeed("mirror switch pay --wait 80s" + sites, "");
    assertThat(release.text("read pay --offline").lines()).hasSize(1);
    for (String group : List.of("archive-20270108", "mirror-20270108")) {
      assertThat(west.admin.cluster().groups()).anyMatch(it -> it.name().equals(group));
    }
  }

  @Test
  void aCopierFinishesTheArchiveOfAFencedTopic() throws IOException {
    startArchive("");
    stopCopiers();
    send();
    release.succeed("mirror fence pay", "");
    startArchive("");
    Wait.until(() -> assertThat(release.text("read pay --offline").lines()).hasSize(1));
  }

  @Test
  void oneMachinesClockDatesNothingAndExpiresNothing() throws IOException {
    assumeTrue(release.shell("command -v faketime").status() == 0, "faketime is not installed");
    startArchive(AHEAD);
    sendAndArchive(1);
    long now = System.currentTimeMillis();
    new Index(0, archive.lastManifest(), now, now).write(archive, new long[0]);
    sendAndArchive(2);
    sendAndArchive(3);
    Wait.until(
        () ->
            assertThat(archive.newest().topic().expired())
                .extracting(Offsets.Row::offset)
                .containsExactly(3L));
    stopCopiers();

    assertThat(release.shell(AHEAD + "./braid archive expire pay --before 90d").out())
        .contains("Deleted 0 manifests");
    assertThat(List.of(archive.manifest(0), archive.newest()))
        .allMatch(it -> it.timeMillis() < now + Duration.ofDays(1).toMillis());
    assertThat(release.text("archive expire pay --before 1ms")).doesNotContain("Deleted 0");
  }

  private void sendAndArchive(int total) {
    send();
    Wait.until(() -> assertThat(release.text("read pay --offline").lines()).hasSize(total));
    Wait.until(() -> assertThat(release.run("read pay", "").err()).contains("Read 0 messages"));
  }

  private void send() {
    try (Producer producer =
        east.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      producer.send(Message.of("shop", "order", new byte[100])).join();
    }
  }

  private void startArchive(String prefix) throws IOException {
    start(prefix + "./braid archive run pay --timeout 60s", "INFO archiving pay");
  }

  private void start(String line, String started) throws IOException {
    Path log = folder.resolve("copier" + copiers.size());
    ProcessBuilder command = release.command("").command(line.split(" "));
    copiers.add(command.redirectErrorStream(true).redirectOutput(log.toFile()).start());
    Wait.until(() -> assertThat(log).content().contains(started));
  }
}
