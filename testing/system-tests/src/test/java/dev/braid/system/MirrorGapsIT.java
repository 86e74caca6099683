package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.Worker;
import dev.braid.history.CopyKind;
import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No group is moved to a site that lacks what it is owed. */
@Tag("slow")
class MirrorGapsIT {
  @RegisterExtension final TestCluster east = new TestCluster();
  @RegisterExtension final TestCluster west = new TestCluster();
  @TempDir Path folder;

  private Release release;
  private String sites;

  @BeforeEach
  void start() throws IOException {
    release = new Release(folder);
    east.start(1, Map.of());
    west.start(1, Map.of());
    sites = " --timeout 60s --from %s --to %s".formatted(east.seeds(), west.seeds());
    var settings = TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofMillis(1));
    east.admin.createTopic("pay", 1, settings);
  }

  @Test
  void aMirrorDoesNotStartWhileAGroupIsOwedWhatHasExpired() throws IOException {
    east.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    east.admin.setDeadLetters("pay", "ledger", "letters", DeadLetterPolicy.MANUAL);
    east.admin.ensureGroup("pay", "audit", GroupSettings.DEFAULT);
    east.admin.limitGroup("pay", "audit", Optional.of(Duration.ofSeconds(1)));
    MessageId id = send();
    try (Worker _ =
        east.braid.worker("pay", "ledger", it -> assertThat(it.id()).isNotEqualTo(id))) {
      Wait.until(() -> assertThat(stuck()).hasSize(1));
      int ledger = east.snapshot().group("pay", "ledger").id();
      east.admin.deadLetterMessage(laneAt(east).id(), ledger, id);
      awaitExpiry(east);
    }

    assertThat(release.fail(1, "mirror run pay" + sites, "")).contains("ledger has parked");
    east.admin.deleteGroup("pay", "ledger");
    assertThat(release.fail(1, "mirror run pay" + sites, "")).contains("audit fell further behind");
    assertThat(west.admin.cluster().topics()).isEmpty();
  }

  @Test
  void aSwitchWaitsForAGroupThatIsOwedWhatTheStandbyHasDropped() throws IOException {
    east.admin.ensureGroup("pay", CopyKind.ARCHIVE.groupOf(1), GroupSettings.DEFAULT);
    send();
    Process copier = startCopier();
    try {
      Wait.until(() -> assertThat(folder.resolve("copier")).content().contains("mirroring pay"));
      awaitExpiry(west);
      east.admin.ensureGroup("pay", "replay", GroupSettings.DEFAULT);

      assertThat(release.fail(1, "mirror switch pay --wait 10s" + sites, ""))
          .contains("Nothing was changed");
      try (Worker _ = east.braid.worker("pay", "replay", _ -> {})) {
        release.succeed("mirror switch pay --wait 80s" + sites, "");
      }
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  /** The source's only disk goes back by so many messages, and then takes more. */
  @KnownBug(value = "mirror-of-a-rolled-back-source", cases = "3, 5")
  @ParameterizedTest
  @CsvSource({"0, 5", "3, 1", "3, 5"})
  void aSwitchAfterARollbackFailsOrHasAllThatCameLater(int lost, int later) throws Exception {
    east.admin.alterTopic("pay", TopicSettings.DEFAULT.withSplitting(false));
    LocalNode node = east.processes.nodes().getFirst();
    Process copier = startCopier();
    try {
      Wait.until(() -> assertThat(folder.resolve("copier")).content().contains("mirroring pay"));
      node.stop();
      copy(node.data(), folder.resolve("backup"));
      east.processes.start();
      IntStream.range(0, lost).forEach(_ -> send());
      Wait.until(() -> assertThat(laneAt(west).extent().end()).isEqualTo(lost));
      release.pause(copier);
      node.kill();
      node.wipe();
      copy(folder.resolve("backup"), node.data());
      east.processes.start();
      List<MessageId> saved = Stream.generate(this::send).limit(later).toList();
      copier.destroyForcibly().onExit().join();
      copier = startCopier();

      int status = release.command("mirror switch pay --wait 80s" + sites).start().waitFor();
      if (status == 0 || lost == 0) {
        assertThat(status).isZero();
        assertThat(west.admin.readLane(laneAt(west).id(), Range.ALL, 0).deliveries())
            .map(Delivery::id)
            .containsAll(saved);
      }
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  private static void copy(Path from, Path to) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("cp", "-aT", from.toString(), to.toString()).start().waitFor())
        .isZero();
  }

  private Process startCopier() throws IOException {
    ProcessBuilder command = release.command("mirror run pay" + sites).redirectErrorStream(true);
    return command.redirectOutput(folder.resolve("copier").toFile()).start();
  }

  private MessageId send() {
    try (Producer producer =
        east.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      return producer.send(Message.of("shop", "order", new byte[100])).join();
    }
  }

  private List<StuckMessage> stuck() {
    Snapshot now = east.snapshot();
    return GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger")).stuck();
  }

  private static void awaitExpiry(TestCluster site) {
    Wait.until(() -> assertThat(laneAt(site).extent().start()).isPositive());
  }

  private static LiveLanes.Located laneAt(TestCluster site) {
    var topics = site.admin.cluster().only(it -> it.ownName().equals("pay")).topics();
    return new LiveLanes(site.admin, topics.getFirst().name(), Query.ALL).parentsFirst().getFirst();
  }
}
