package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.Worker;
import dev.braid.history.CopyKind;
import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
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
  private static final String STOPPED_ARCHIVE = CopyKind.ARCHIVE.groupOf(1);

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
    assertThat(release.fail(1, "archive run pay --seeds " + east.seeds(), ""))
        .contains("release them first");
    east.admin.deleteGroup("pay", "ledger");
    assertThat(release.fail(1, "mirror run pay" + sites, "")).contains("audit fell further behind");
    assertThat(west.admin.cluster().topics()).isEmpty();
  }

  @Test
  void aSwitchWaitsForAGroupThatIsOwedWhatTheStandbyHasDropped() throws IOException {
    holdRetentionOnlyAtTheSource();
    send();
    Process copier = startCopier();
    try {
      Wait.until(() -> assertThat(folder.resolve("copier")).content().contains("mirroring pay"));
      expireAsAnOlderCopierWould();
      east.admin.ensureGroup("pay", "replay", GroupSettings.DEFAULT);
      east.admin.deleteGroup("pay", STOPPED_ARCHIVE); // Or the switch would wait for it too.

      assertThat(release.fail(1, "mirror switch pay --wait 10s" + sites, ""))
          .contains("Nothing was changed");
      try (Worker _ = east.braid.worker("pay", "replay", _ -> {})) {
        release.succeed("mirror switch pay --wait 80s" + sites, "");
      }
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  @Test
  void aPromotionKeepsWhatANewGroupIsOwed() throws IOException {
    holdRetentionOnlyAtTheSource();
    send();
    Process copier = startCopier();
    try {
      Wait.until(() -> assertThat(folder.resolve("copier")).content().contains("mirroring pay"));
      Wait.until(() -> assertThat(laneAt(west).extent().end()).isPositive());
      awaitExpiryOfALaterTopic();
      assertThat(west.admin.cluster().groups()).as("groups that hold the standby").isEmpty();
      east.admin.ensureGroup("pay", "replay", GroupSettings.DEFAULT);
      Wait.until(() -> assertThat(west.admin.cluster().groups()).isNotEmpty());
    } finally {
      copier.destroyForcibly().onExit().join();
    }
    release.succeed("mirror promote pay --force --seeds " + west.seeds(), "");
    assertThat(laneAt(west).extent().start())
        .as("the first offset that is left")
        .isEqualTo(laneAt(east).extent().start());
  }

  /** A stopped mirror's group would not do, since a standby follows it. */
  private void holdRetentionOnlyAtTheSource() {
    east.admin.createTopic("pay." + STOPPED_ARCHIVE, 1, TopicSettings.DEFAULT);
    east.admin.ensureCopiers("pay", STOPPED_ARCHIVE);
  }

  /** Nothing holds this one at the source. */
  private void awaitExpiryOfALaterTopic() throws IOException {
    east.admin.createTopic("later", 1, east.snapshot().topic("pay").settings());
    Process copier = startCopier("mirror run later" + sites);
    try {
      Wait.until(() -> assertThat(folder.resolve("copier")).content().contains("mirroring later"));
      release.succeed("produce later --key shop --seeds " + east.seeds(), "1\n");
      Wait.until(() -> assertThat(laneAt(west, "later").extent().start()).isPositive());
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  private void expireAsAnOlderCopierWould() {
    Wait.until(() -> assertThat(laneAt(west).extent().end()).isPositive());
    long lane = laneAt(west).id();
    var view = west.admin.cluster();
    Wait.until(
        () -> {
          west.admin.writeStandby(
              view,
              lane,
              view.topics().getFirst().name(),
              List.of(new StandbyWrite.Followed(lane, 1)));
          assertThat(laneAt(west).extent().start()).isPositive();
        });
  }

  @Test
  void aStandbyThatHasGoneBackGetsNoChildOfWhatItLost() throws Exception {
    east.admin.alterTopic("pay", TopicSettings.DEFAULT.withSplitting(false));
    LocalNode node = west.processes.nodes().getFirst();
    Process copier = startCopier();
    try {
      Wait.until(() -> assertThat(folder.resolve("copier")).content().contains("mirroring pay"));
      node.stop();
      copy(node.data(), folder.resolve("backup"));
      west.processes.start();
      send();
      east.admin.splitLane(laneAt(east).id(), 2);
      Wait.until(
          () -> {
            Snapshot now = east.snapshot();
            assertThat(GroupLag.totals(now, now.topics("pay")))
                .allMatch(it -> it.lagMessages() + it.unansweredLanes() == 0);
          });
      node.kill();
      send();
      node.wipe();
      copy(folder.resolve("backup"), node.data());
      west.processes.start();

      assertEnds(copier, "the standby has gone back");
      String standby = west.admin.cluster().topics().getFirst().name();
      assertThat(new LiveLanes(west.admin, standby, Query.ALL).parentsFirst())
          .allMatch(it -> it.extent().end() == 0);
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  @Test
  void aGroupThatIsOvertakenAtTheSourceFreesTheStandbyAndKeepsItsLimit() throws IOException {
    east.admin.ensureGroup("pay", "audit", GroupSettings.DEFAULT);
    east.admin.limitGroup("pay", "audit", Optional.of(Duration.ofSeconds(1)));
    Process copier = startCopier();
    try {
      Wait.until(() -> assertThat(west.admin.cluster().groups()).isNotEmpty());
      send();
      awaitExpiry(west);
      Wait.until(
          () ->
              assertThat(west.admin.cluster().groups().getFirst().hold())
                  .isEqualTo(new RetentionHold(1_000, true)));
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  @Test
  void theStatusSaysWhileGroupsAreStuck() throws IOException {
    east.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    east.admin.setDeadLetters("pay", "ledger", "letters", 3);
    String obstacle = TopicRole.STANDBY.nameOf("letters", TopicRole.UNBOUND);
    west.admin.createTopic(obstacle, 1, TopicSettings.DEFAULT);
    String status = "mirror status pay --seeds " + east.seeds();
    Process copier = startCopier();
    try {
      Wait.until(
          () -> assertThat(release.succeed(status, "").out()).contains("not being mirrored"));
      west.admin.deleteTopic(obstacle);
      Wait.until(() -> assertThat(release.succeed(status, "").out().strip()).endsWith("1 copier."));
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  /**
   * The source's only disk goes back by so many messages, and then takes more. The copier wakes, or
   * is replaced.
   */
  @ParameterizedTest
  @CsvSource({
    "0, 5, false",
    "3, 1, false",
    "3, 3, false",
    "3, 5, false",
    "3, 3, true",
    "3, 5, true"
  })
  void aSwitchAfterARollbackFailsOrHasAllThatCameLater(int lost, int later, boolean wakes)
      throws Exception {
    east.admin.alterTopic("pay", TopicSettings.DEFAULT.withSplitting(false));
    Process copier = startCopier();
    try {
      Wait.until(() -> assertThat(folder.resolve("copier")).content().contains("mirroring pay"));
      rollBack(copier, lost, () -> laneAt(west).extent().end());
      List<MessageId> saved = Stream.generate(this::send).limit(later).toList();
      if (wakes) {
        release.resume(copier);
      } else {
        copier.destroyForcibly().onExit().join();
        copier = startCopier();
      }

      int status = release.command("mirror switch pay --wait 80s" + sites).start().waitFor();
      if (status == 0 || lost == 0) {
        assertThat(status).isZero();
        assertThat(west.admin.readLane(laneAt(west).id(), Range.ALL, 0).deliveries())
            .map(Delivery::id)
            .containsAll(saved);
      } else {
        assertEnds(copier, "the source has gone back");
        assertThat(release.fail(1, "mirror switch pay --wait 80s" + sites, ""))
            .contains("the source has gone back", "Nothing was changed");
        assertThat(east.admin.cluster().topic("pay")).isPresent();
      }
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "5, false", "3, true", "5, true"})
  void anArchiveEndsAfterARollback(int later, boolean wakes) throws Exception {
    east.admin.alterTopic("pay", TopicSettings.DEFAULT.withSplitting(false));
    String place = " --archive " + Files.createDirectory(folder.resolve("archive"));
    String command = "archive run pay --timeout 60s --seeds " + east.seeds() + place;
    Process copier = startCopier(command);
    try {
      Wait.until(() -> assertThat(folder.resolve("copier")).content().contains("archiving pay"));
      rollBack(
          copier,
          3,
          () ->
              ReadIT.field(release.succeed("read pay --json --offline" + place, ""), "id").size());
      IntStream.range(0, later).forEach(_ -> send());
      if (wakes) {
        release.resume(copier);
        assertEnds(copier, "the cluster has gone back");
      }
      copier.destroyForcibly().onExit().join();
      copier = startCopier(command);
      assertEnds(copier, "the cluster has gone back");
    } finally {
      copier.destroyForcibly().onExit().join();
    }
  }

  /** Loses so many messages once they have been copied, and leaves the copier frozen. */
  private void rollBack(Process copier, int lost, LongSupplier copied) throws Exception {
    LocalNode node = east.processes.nodes().getFirst();
    node.stop();
    copy(node.data(), folder.resolve("backup"));
    east.processes.start();
    IntStream.range(0, lost).forEach(_ -> send());
    Wait.until(() -> assertThat(copied.getAsLong()).isEqualTo(lost));
    release.pause(copier);
    node.kill();
    node.wipe();
    copy(folder.resolve("backup"), node.data());
    east.processes.start();
  }

  private void assertEnds(Process copier, String error) {
    assertThat(copier.onExit()).succeedsWithin(Wait.LIMIT);
    assertThat(folder.resolve("copier")).content().contains(error);
    assertThat(copier.exitValue()).isOne();
  }

  private static void copy(Path from, Path to) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("cp", "-aT", from.toString(), to.toString()).start().waitFor())
        .isZero();
  }

  private Process startCopier() throws IOException {
    return startCopier("mirror run pay" + sites);
  }

  private Process startCopier(String words) throws IOException {
    ProcessBuilder command = release.command(words).redirectErrorStream(true);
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
    return laneAt(site, "pay");
  }

  private static LiveLanes.Located laneAt(TestCluster site, String topic) {
    var topics = site.admin.cluster().only(it -> it.ownName().equals(topic)).topics();
    return new LiveLanes(site.admin, topics.getFirst().name(), Query.ALL).parentsFirst().getFirst();
  }
}
