package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.Worker;
import dev.braid.history.CopyKind;
import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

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
    ProcessBuilder command = release.command("mirror run pay" + sites).redirectErrorStream(true);
    Process copier = command.redirectOutput(folder.resolve("copier").toFile()).start();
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
