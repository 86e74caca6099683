package dev.braid.archive.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Copier;
import dev.braid.client.Producer;
import dev.braid.history.CopyKind;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.view.Health;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mirror's steps are taken one at a time, between two real nodes. */
@Tag("slow")
@Timeout(300)
class TrackerIT {
  private static final TopicSettings KEPT = TopicSettings.DEFAULT.withSplitting(false);

  @TempDir Path folder;
  private final List<AutoCloseable> open = new ArrayList<>();
  private final AtomicLong nanos = new AtomicLong();
  private Braid east;
  private Admin west;
  private Pairing pairing;
  private long lane;

  @BeforeEach
  void start() throws IOException {
    east = site("east");
    west = site("west").admin();
    east.admin().createTopic("pay", 1, KEPT);
    pairing = Pairing.open(east.admin(), west, "pay");
    lane = east.admin().cluster().lanes().getFirst().id();
  }

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : open.reversed()) {
      each.close();
    }
  }

  @Test
  void batchesThatWakeAfterTheirLaneIsForgottenStoreNothing() {
    send();
    send();
    List<Runnable> frozen = List.of(prepare(0), prepare(1));
    prepare(0).run();
    prepare(1).run();
    east.admin().deleteGroup("pay", pairing.copiers().name()); // In place of its progress.
    east.admin().splitLane(lane, 2);
    east.admin().alterTopic("pay", KEPT.withRetention(Duration.ofMillis(1)));
    Tracker tracker = new Tracker(pairing, () -> nanos.addAndGet(Duration.ofDays(1).toNanos()));
    while (standby().copied().lanes().contains(lane)) {
      tracker.follow(false);
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }

    for (Runnable batch : frozen) {
      assertThatThrownBy(batch::run).matches(StandbyWriter::mayPass);
    }
    assertThat(standbyLane().end()).isEqualTo(2);
  }

  @Test
  void aSlowBatchOutlivesItsPermit() {
    send();
    Runnable slow = prepare(0);
    Tracker tracker = new Tracker(pairing, nanos::get);
    tracker.follow(false);
    nanos.set(Duration.ofHours(1).toNanos());
    tracker.follow(false);
    assertThat(Permit.allIn(standby())).isEmpty();

    slow.run();
    assertThat(standbyLane().end()).isOne();
  }

  /** The second message is copied before the third is saved, or only with it. */
  @ParameterizedTest(name = "backlog: {0}")
  @ValueSource(booleans = {false, true})
  void aNewTrackerReleasesJustWhatTheSourceHasDropped(boolean backlog) {
    send();
    send();
    List<Runnable> batches = new ArrayList<>(List.of(prepare(0), prepare(1)));
    if (!backlog) {
      batches.forEach(Runnable::run);
    }
    east.admin().deleteGroup("pay", pairing.copiers().name());
    east.admin().alterTopic("pay", KEPT.withRetention(Duration.ofSeconds(3)));
    while (east.admin().locateTimes(lane, 0, 0).start() < 2) {
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
    east.admin().alterTopic("pay", KEPT);
    send();
    batches.add(prepare(2));
    batches.forEach(Runnable::run);
    if (backlog) {
      send(); // As if the standby were at its quota.
    }

    Tracker tracker = new Tracker(pairing);
    for (int round = 0; round < 25; round++) {
      tracker.follow(false);
    }
    assertThat(standbyLane().followed()).isEqualTo(2);
  }

  @Test
  void aSwitchThatIsOutOfTimeStopsSearchingAndChangesNothing() {
    east.admin().ensureGroup("pay", "idle", GroupSettings.DEFAULT);
    new Tracker(pairing).follow(false);
    send();
    send();
    prepare(0).run();
    prepare(1).run();
    InvocationHandler slowSearches =
        (_, method, arguments) -> {
          if (method.getName().equals("searchLane")
              && (long) arguments[3] - (long) arguments[2] > 1) {
            Thread.sleep(Switchover.CATCH_UP.plusSeconds(1));
          }
          return method.invoke(east.admin(), arguments);
        };
    Class<?>[] types = {Admin.class};
    var slow = (Admin) Proxy.newProxyInstance(Admin.class.getClassLoader(), types, slowSearches);

    assertThatThrownBy(() -> Switchover.run(slow, west, "pay", Duration.ofSeconds(1)))
        .hasMessageContainingAll("still being searched for", "Nothing was changed");
    send();
  }

  @Test
  void aGroupThatTheSourceOvertakesNeverHasAnotherLimit() {
    overtakeAudit();
    assertThat(west.cluster().groups().getFirst().hold()).isEqualTo(new RetentionHold(1_000, true));
  }

  @Test
  void aSwitchDoesNotBlameTheStandbyForAGroupThatHasSinceBeenSought() {
    overtakeAudit();
    east.admin().seekGroup("pay", "audit", GroupSettings.END);

    assertThatThrownBy(() -> Switchover.run(east.admin(), west, "pay", Duration.ofSeconds(1)))
        .hasMessageNotContaining("replace the standby"); // It only lacks a copier.
  }

  @Test
  void aMirrorThatRetentionHasOvertakenNeitherSwitchesNorGoesOn() {
    east.admin().limitGroup("pay", pairing.copiers().name(), Optional.of(Duration.ofSeconds(1)));
    send();
    east.admin().alterTopic("pay", KEPT.withRetention(Duration.ofMillis(1)));
    while (east.admin().locateTimes(lane, 0, 0).start() == 0) {
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }

    assertThatThrownBy(() -> Switchover.run(east.admin(), west, "pay", Duration.ofMinutes(1)))
        .hasMessageContaining("over its limit");
    assertThatThrownBy(() -> Pairing.open(east.admin(), west, "pay"))
        .hasMessageContaining("over its limit");
    send();
  }

  @Test
  void aSwitchLeavesTheOldSiteAGroupThatMayBeAnotherMirrors() {
    String other = CopyKind.MIRROR.groupOf(1);
    east.admin().ensureCopiers("pay", other);
    east.admin().ensureGroup("pay", "ledger", GroupSettings.DEFAULT);

    Switchover.run(east.admin(), west, "pay", Duration.ofMinutes(2));

    assertThat(east.admin().cluster().groups())
        .map(GroupInfo::name)
        .containsExactlyInAnyOrder(other, pairing.copiers().name());
  }

  private void overtakeAudit() {
    east.admin().ensureGroup("pay", "audit", GroupSettings.DEFAULT);
    east.admin().limitGroup("pay", "audit", Optional.of(Duration.ofSeconds(1)));
    Tracker tracker = new Tracker(pairing);
    tracker.follow(false);
    send();
    east.admin().alterTopic("pay", KEPT.withRetention(Duration.ofMillis(1)));
    while (!pairing.source().refreshed().group("audit").orElseThrow().isOvertaken()) {
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }

    tracker.follow(false);
  }

  @Test
  void aSwitchToAnotherSiteLeavesTheStandbyItsGroups() {
    east.admin().ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    Tracker tracker = new Tracker(pairing);
    tracker.follow(false);
    east.admin().setRole(pairing.source().topic(), TopicRole.FENCED, 2);
    east.admin().deleteGroup(pairing.source().refreshed().name(), "ledger");

    tracker.follow(false);
    assertThat(pairing.standby().refreshed().group("ledger")).isPresent();
  }

  @Test
  void noNewGroupPassesForAMirrors() {
    GroupSettings relaxed = GroupSettings.DEFAULT.withStrict(false);
    assertThatThrownBy(() -> east.admin().ensureGroup("pay", "mirror-20270108", relaxed))
        .hasMessageContaining("another name");
  }

  @Test
  void anOlderGroupThatIsNamedLikeAMirrorsIsFollowed() {
    east.admin().ensureCopiers("pay", "mirror-20270108"); // The request of an older worker.
    new Tracker(pairing).follow(false);
    assertThat(pairing.standby().refreshed().group("mirror-20270108")).isPresent();
  }

  @Test
  void anotherMirrorsGroupIsFollowedOnlyUntilItsCopierIsSeen() {
    String other = CopyKind.MIRROR.groupOf(1);
    east.admin().ensureCopiers("pay", other);
    Tracker tracker = new Tracker(pairing);
    tracker.follow(false);
    assertThat(pairing.standby().refreshed().group(other)).isPresent();

    var options = new Copier.Options(CopyKind.MIRRORS_COPIER + 1, Duration.ofMillis(100), 1);
    Copier copier = east.copier("pay", other, options, _ -> () -> {});
    while (pairing.standby().refreshed().group(other).isPresent()) {
      tracker.follow(false);
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
    copier.close();
    tracker.follow(false);
    assertThat(west.cluster().groups()).isEmpty();
  }

  @Test
  void aSwitchDoesNotWaitForAGroupWhoseMessagesTheStandbyHas() {
    send();
    Runnable late = prepare(0);
    east.admin().deleteGroup("pay", pairing.copiers().name()); // In place of its progress.
    east.admin().alterTopic("pay", KEPT.withRetention(Duration.ofMillis(1)));
    while (east.admin().locateTimes(lane, 0, 0).start() == 0) {
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
    east.admin().ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    send();
    late.run();
    Tracker tracker = new Tracker(pairing);
    while (standbyLane().start() == 0) {
      tracker.follow(false);
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
    assertThat(owedWhatTheStandbyLacks()).isPresent();
    prepare(1).run();

    assertThat(owedWhatTheStandbyLacks()).isEmpty();
  }

  private Optional<GroupInfo> owedWhatTheStandbyLacks() {
    return Expired.owedAt(
        pairing.source().refreshed(), pairing.standby(), pairing.copiers(), () -> {});
  }

  private Runnable prepare(long offset) {
    Page page = east.admin().searchLane(lane, Range.ALL, offset, offset + 1);
    int group = pairing.copiers().id();
    return Mirror.sinkOf(pairing)
        .prepare(
            List.of(new SlicePages(group, lane, Range.ALL, offset, offset + 1, List.of(page))));
  }

  private Survey standby() {
    return Survey.of(pairing.standby());
  }

  private LaneState standbyLane() {
    return standby().lanes().values().iterator().next();
  }

  private void send() {
    try (Producer producer = east.producer("pay")) {
      producer.send(Message.of("shop", "order", new byte[100])).join();
    }
  }

  private Braid site(String name) throws IOException {
    Launch launch = Launch.DEFAULT.withSettings(Map.of("producer-window-millis", "10000"));
    LocalCluster cluster =
        LocalCluster.found(Files.createDirectory(folder.resolve(name)), 1, launch);
    open.add(cluster);
    Braid braid = Braid.builder().seeds(cluster.seeds()).timeout(Duration.ofSeconds(90)).build();
    open.add(braid);
    while (Health.of(Snapshot.take(braid.admin())).status() != Health.Status.HEALTHY) {
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
    return braid;
  }
}
