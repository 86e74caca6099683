package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicChanges;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log on the controller's three nodes loses seals and births along with the controller. */
@Tag("slow")
class LostLineageTest {
  private SimCluster cluster;
  private SimAdmin admin;
  private List<SimNode> others;
  private Rollback rollback;
  private int forgetful;

  @BeforeEach
  void takeSnapshots() {
    takeSnapshotsIn(Format.CURRENT);
  }

  private void takeSnapshotsIn(int format) {
    cluster = SimCluster.launch(World.scripted(), 7, 1, Tuning.DEFAULT, format);
    admin = cluster.admin();
    others = List.copyOf(cluster.nodes().subList(3, 7));
    cluster.awaitWhole();
    admin.createTopic("orders", 14, TopicSettings.DEFAULT.withSplitting(false));
    forgetful =
        admin.view().logs().stream()
            .filter(log -> log.id() != 0 && log.voters().stream().allMatch(it -> it.node() <= 3))
            .findFirst()
            .orElseThrow()
            .id();
    rollback = new Rollback(cluster);
  }

  /** The group checks the order of the messages, which are in a lane and its grandchild. */
  @ParameterizedTest(name = "the others start first: {0}")
  @ValueSource(booleans = {false, true})
  void ifItHasTakenNothingSinceTheOrderIsKept(boolean othersFirst) {
    LaneInfo lane = laneOfForgetfulLog();
    List<String> keys =
        IntStream.range(0, 200)
            .mapToObj(i -> "k" + i)
            .filter(key -> lane.range().contains(Position.of(key, "")))
            .toList();
    int intact = rollback.intactLogs().getLast();
    LaneInfo child = admin.move(lane.id(), intact);
    rollback.send("orders", keys.stream());
    admin.move(admin.move(child.id(), forgetful).id(), intact);
    rollback.send("orders", keys.stream());
    stopTheOthers();

    if (othersFirst) {
      others.forEach(SimNode::start);
      cluster.world().runFor(SECOND);
    }
    rollback.goBack();
    cluster.world().runFor(8 * SECOND);
    others.stream().filter(it -> !it.isRunning()).forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
    assertThat(cluster.marks())
        .containsKey("lane.restored")
        .doesNotContainKey("controller.strays_listed");
  }

  @Test
  void aChildComesBackThoughNoNodeHadSavedItsBirth() {
    LaneInfo child = admin.move(laneOfForgetfulLog().id(), rollback.intactLogs().getLast());
    rollback.send("orders", List.of(child.log()));
    others.forEach(it -> it.machine().losePower());
    rollback.goBack();
    others.forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
    assertThat(cluster.marks()).containsKey("controller.strays_listed");
  }

  /** Its child knows only its first end, so a bookmark must always be able to ask the lane. */
  @Test
  void aReopenedParentOutlastsItsMessagesAndItsSurvivingChild() {
    outlastsItsDescendants(_ -> {});
  }

  private void outlastsItsDescendants(Consumer<LaneInfo> onceAllHasExpired) {
    LaneInfo lane = laneOfForgetfulLog();
    LaneInfo child = admin.move(lane.id(), rollback.intactLogs().getLast());
    stopTheOthers();
    rollback.goBack();
    cluster.world().runFor(5 * SECOND);
    rollback.send("orders", List.of(forgetful));
    others.forEach(SimNode::start);
    cluster.world().runFor(15 * SECOND);

    LaneExtent parent = extentOf(lane);
    assertThat(parent.closed()).isTrue();
    assertThat(parent.end()).isPositive();
    LaneInfo grandchild = admin.move(child.id(), forgetful);
    admin.move(grandchild.id(), child.log());
    var brief =
        TopicChanges.to(
            TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1)));
    admin.call(new Operation.AlterTopic("orders", brief), Result.Done.class);
    cluster.world().runFor(Tuning.DEFAULT.producerWindowMillis() * 3 * MILLISECOND);
    onceAllHasExpired.accept(lane);

    assertThat(admin.view().lanes()).as("the listed lanes").contains(lane);
    assertThat(admin.view().lanes()).doesNotContain(child, grandchild);
    LaneExtent kept = extentOf(lane);
    assertThat(List.of(kept.start(), kept.end())).containsOnly(parent.end());
    assertThat(kept.history()).isEqualTo(parent.history());
    SimGroup group = cluster.group("orders", "later");
    group.owedSince(cluster.world().now());
    cluster.worker(group);
    SimProducer producer = cluster.producer("orders");
    List<Sent> sends = IntStream.range(0, 200).mapToObj(i -> producer.send("k" + i, "")).toList();
    cluster.await("all is saved", () -> sends.stream().allMatch(Sent::isSaved));
    cluster.await(Promise.SAVED, group::hasCaughtUp, group::debt);
  }

  @Test
  void andInFormat5WhereHealthAsksForTheUpgrade() {
    takeSnapshotsIn(5);
    outlastsItsDescendants(
        lane -> {
          assertThat(admin.view().lanes()).as("the listed lanes").contains(lane);
          assertThat(requestsToUpgrade()).isNotEmpty().allMatch(NodeReport.Notice::isProblem);
          admin.call(new Operation.RaiseFormat(Format.CURRENT), Result.Done.class);
          cluster.world().runFor(30 * SECOND);
          assertThat(requestsToUpgrade()).isEmpty();
        });
  }

  private List<NodeReport.Notice> requestsToUpgrade() {
    return cluster.nodes().stream()
        .flatMap(it -> it.broker().report().notices().stream())
        .filter(it -> it.text().contains("a rollback reopened lane"))
        .toList();
  }

  @Test
  @KnownBug(value = "reopened-lane-expires-before-the-upgrade", failure = "stamp=0")
  void aChildOfFormat5KnowsTheHistoryOfItsParentsLastMessage() {
    takeSnapshotsIn(5);
    aChildKnowsTheHistoryOfItsParentsLastMessage();
  }

  @Test
  void aChildKnowsTheHistoryOfItsParentsLastMessage() {
    LaneInfo lane = laneOfForgetfulLog();
    rollback.send("orders", List.of(forgetful));

    LaneInfo child = admin.move(lane.id(), rollback.intactLogs().getLast());

    LaneExtent parent = extentOf(lane);
    long stamp = parent.history().getLast().stamp();
    assertThat(extentOf(child).earlier().orElseThrow())
        .containsExactly(new LaneExtent.Earlier(lane.id(), lane.range(), parent.end(), stamp));
  }

  private LaneExtent extentOf(LaneInfo lane) {
    return admin.call(new Operation.LocateTimes(lane.id(), 0, 0), Result.Extent.class).extent();
  }

  private LaneInfo laneOfForgetfulLog() {
    return admin.openLanes("orders").stream()
        .filter(it -> it.log() == forgetful)
        .findFirst()
        .orElseThrow();
  }

  static IntStream histories() {
    return IntStream.range(0, Integer.getInteger("braid.histories", 6));
  }

  /** Lanes are sealed in two ways, and IDs are given twice. */
  @ParameterizedTest
  @MethodSource("histories")
  void theMessagesOfBothHistoriesAreDelivered(int seed) {
    Random random = new Random(seed);
    sealAtRandom(random, rollback.intactLogs());
    stopTheOthers();
    rollback.goBack();
    cluster.world().runFor(5 * SECOND);
    sealAtRandom(random, rollback.ledLogs());

    for (SimNode node : others) {
      node.start();
      cluster.world().runFor(random.nextInt(3) * SECOND);
    }

    rollback.assertThatAllIsDelivered("orders");
  }

  private void sealAtRandom(Random random, List<Integer> surviving) {
    List<Integer> logs = rollback.ledLogs();
    rollback.send("orders", surviving);
    for (int seals = 1 + random.nextInt(7); seals > 0; seals--) {
      boolean arrives = logs.size() > 1 && random.nextInt(3) == 0;
      List<LaneInfo> lanes =
          admin.openLanes("orders").stream()
              .filter(it -> logs.contains(it.log()) && (it.log() != forgetful) == arrives)
              .toList();
      int to = arrives ? forgetful : logs.get(random.nextInt(logs.size()));
      if (!lanes.isEmpty()) {
        LaneInfo lane = lanes.get(random.nextInt(lanes.size()));
        if (lane.log() == to || random.nextInt(3) == 0) {
          admin.split(lane.id(), 2 + random.nextInt(4));
        } else {
          admin.move(lane.id(), to);
        }
        rollback.send("orders", surviving);
      }
    }
  }

  private void stopTheOthers() {
    cluster.world().runFor(2 * SECOND);
    others.forEach(it -> it.machine().losePower());
  }
}
