package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.Copies;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One follower is full and far behind, and then the other fails. The first must catch up within its
 * reserve, which is four segments as it is by default.
 */
class DeferredSegmentsTest {
  private static final int SEGMENT = 256 << 10;
  private static final long RESERVE = 4L * SEGMENT;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);

  private final SimCluster cluster =
      SimCluster.start(
          3,
          new LogSettings(SEGMENT, 32_768, 64 << 10, 100 << 20, 4 << 20, false),
          new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, RESERVE));
  private final World world = cluster.world();
  private LaneInfo lane;
  private SimNode leader;
  private SimNode full;
  private SimNode failed;

  /** The last messages leave the leader's open segment nearly empty, half full or nearly full. */
  @ParameterizedTest(name = "{0} messages")
  @ValueSource(ints = {300, 308, 316, 323})
  void aShorterRetentionFreesTheFullFollower(int messages) {
    fallBehind(messages);
    cluster
        .admin()
        .start(
            new Operation.AlterTopic("clicks", FIXED.withRetention(Duration.ofSeconds(1))),
            _ -> {});
    runWithinTheReserve(60);

    Sent sent = cluster.producer("clicks").send("merchant", "");
    world.runFor(5 * SECOND);
    assertThat(sent.isSaved()).isTrue();
  }

  @Test
  void newNodesReplaceBothAndGetEverySegment() {
    fallBehind(300);
    List<SimNode> added = List.of(cluster.addNode(), cluster.addNode());
    runWithinTheReserve(150);
    Sent sent = cluster.producer("clicks").send("merchant", "");
    world.runFor(5 * SECOND);
    assertThat(sent.isSaved()).isTrue();

    leader.destroy();
    world.runFor(10 * SECOND);
    assertThat(cluster.leaderOf(lane.log())).isIn(added);
    assertThat(cluster.admin().read(lane.id())).hasSize(301);
  }

  @Test
  void itSaysWhatItLacksAndFetchesThatOnceItHasRoom() {
    fallBehind(300);
    cluster.group("clicks", "ledger"); // That takes a commit.
    assertThat(cluster.marks()).containsKey("log.segments_deferred");
    failed.start();
    runWithinTheReserve(20);
    assertThat(full.broker().report().replicas()).anyMatch(it -> it.detail().contains("to fetch"));

    full.machine().disk().leaveFree(SimDisk.PLENTY);
    cluster.awaitWhole();
    new Copies(cluster).requireOnEveryVoter();
  }

  /** Each acknowledged message stays on two disks, whichever two those are. */
  @Test
  void theOtherTwoServeEveryMessageIfTheLeaderIsLostInstead() {
    fallBehind(300);
    cluster.group("clicks", "ledger");
    failed.start();
    runWithinTheReserve(10);
    leader.destroy();
    runWithinTheReserve(20);

    assertThat(cluster.admin().read(lane.id())).hasSize(300);
  }

  /** The first to defer must lead, and invites the second. Each segment is then on one of them. */
  @Test
  void bothFollowersMayDeferInTurn() {
    fallBehind(300);
    cluster.group("clicks", "ledger");
    failed.start();
    world.runFor(10 * SECOND);
    failed.machine().disk().leaveFree(RESERVE - 1);
    SimProducer producer = cluster.producer("clicks");
    for (int i = 0; i < 200; i++) {
      full.machine().disk().leaveFree(RESERVE + SEGMENT / 8); // Too little to fetch a segment.
      producer.send("merchant", "later" + i, 10_000);
      world.runFor(100 * MILLISECOND);
    }
    world.runFor(5 * SECOND);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
    long deferrals = cluster.marks().get("log.segments_deferred");
    leader.destroy();
    world.runFor(20 * SECOND);
    assertThat(cluster.marks().get("log.segments_deferred")).isGreaterThan(deferrals);

    Stream.of(full, failed).forEach(it -> it.machine().disk().leaveFree(SimDisk.PLENTY));
    world.runFor(30 * SECOND);
    assertThat(cluster.admin().read(lane.id())).hasSize(500);
    new Copies(cluster).requireOnEveryVoter();
  }

  /** The segments that it has must be rewritten, and it cannot read over a hundred others. */
  @Test
  void aDeleteFreesItPromptlyHoweverManySegmentsItLacks() {
    cluster.admin().createTopic("payments", 3, FIXED);
    SimProducer payments = cluster.producer("payments");
    fallBehind(3_000, () -> payments.send("merchant" + world.now(), ""));
    cluster.group("clicks", "ledger");
    assertThat(cluster.marks()).containsKey("log.segments_deferred");
    SimDisk disk = full.machine().disk();
    long used = disk.usedBytes();
    cluster.admin().call(new Operation.DeleteTopic("clicks"));

    assertThat(world.runUntil(() -> disk.usedBytes() < used - SEGMENT, 10 * SECOND)).isTrue();
  }

  private void fallBehind(int messages) {
    fallBehind(messages, () -> {});
  }

  private void fallBehind(int messages, Runnable afterEach) {
    cluster.admin().createTopic("clicks", 1, FIXED);
    world.runFor(10 * SECOND);
    lane = cluster.admin().openLanes("clicks").getFirst();
    leader = cluster.leaderOf(lane.log());
    List<SimNode> followers = cluster.nodes().stream().filter(it -> it != leader).toList();
    full = followers.getFirst();
    failed = followers.getLast();
    full.machine().disk().leaveFree(RESERVE + SEGMENT * 3L / 2);
    SimProducer producer = cluster.producer("clicks");
    for (int i = 0; i < messages; i++) {
      producer.send("merchant", "order" + i, 10_000);
      afterEach.run();
      world.runFor(20 * MILLISECOND);
    }
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
    failed.machine().kill();
  }

  private void runWithinTheReserve(int seconds) {
    SimDisk disk = full.machine().disk();
    assertThat(world.runUntil(() -> disk.freeBytes() < RESERVE / 4, seconds * SECOND)).isFalse();
  }
}
