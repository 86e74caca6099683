package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.DUPLICATE;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static dev.braid.sim.cases.NamedCopy.message;
import static dev.braid.sim.cases.NamedCopy.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.SendException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.SimNetwork.Frame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Replays and misuse of named producers. The seeds add crashes at every other moment. */
class NamedProducerTest {
  private static final String TOPIC = "payments";
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final SendException.Outcome UNKNOWN = SendException.Outcome.UNKNOWN;

  /** No other failure of a named producer has this outcome. */
  private static final SendException.Outcome CONFLICT = SendException.Outcome.NOT_WRITTEN;

  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();

  @Test
  void aReplayStoresNothingTwiceAfterASplitAMergeAndARestartOfEveryNode() {
    LaneInfo lane = createTopic(TopicSettings.DEFAULT);
    copy("outbox").sendRows(0, 100);
    List<LaneInfo> children = admin.split(lane.id(), 4);
    assertThat(copy("outbox").sendRows(50, 200)).filteredOn(STORED::equals).hasSize(100);

    assertThat(children.stream().map(LaneInfo::log).distinct()).hasSizeGreaterThan(1);
    cluster.await("they merge across logs", () -> admin.openLanes(TOPIC).size() == 1);
    assertThat(copy("outbox").sendRows(0, 300)).filteredOn(STORED::equals).hasSize(100);
    cluster.nodes().forEach(node -> node.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    copy("outbox").sendRows(0, 400);

    assertThat(storedNumbers()).containsExactlyInAnyOrderElementsOf(range(0, 400));
  }

  @Test
  void aStaleCopyInterleavesItsSendsToAMergedLane() {
    List<LaneInfo> children = admin.split(createTopic(BY_HAND).id(), 4);
    NamedCopy stale = copy("outbox");
    stale.sendRows(0, 20);
    LaneInfo merged = admin.merge(children);

    assertThat(stale.sendRows(20, 100)).doesNotContain(CONFLICT, UNKNOWN);
    assertThat(admin.read(merged.id())).map(it -> it.id().counter()).isEqualTo(range(20, 100));
  }

  @Test
  void aRecentNumberWithAnotherValueOrKeyIsAConflictAndStopsTheProducer() {
    createTopic(BY_HAND);
    copy("outbox").sendRows(0, 100);
    NamedCopy copy = copy("outbox");

    assertThat(copy.sendRows(0, 50)).containsOnly(DUPLICATE);
    assertThat(copy.send(50, 51, _ -> message("o50", "changed"))).containsExactly(CONFLICT);
    assertThat(copy.sendRows(100, 101)).containsExactly(UNKNOWN);
    assertThat(copy("outbox").send(60, 61, _ -> message("moved", "60"))).containsExactly(CONFLICT);
    assertThat(storedNumbers()).isEqualTo(range(0, 100));
  }

  /** The child's log never saw these records, so it reads them from its parent. */
  @Test
  void afterAMoveEveryNumberIsCompared() {
    LaneInfo lane = createTopic(BY_HAND);
    copy("outbox").sendRows(10, 100);
    admin.move(lane.id(), lane.log() % 3 + 1);

    assertThat(sendChanged(9)).as("numbering that starts again").isEqualTo(CONFLICT);
    assertThat(sendChanged(10)).isEqualTo(CONFLICT);
    assertThat(sendChanged(99)).isEqualTo(CONFLICT);
    assertThat(sendChanged(50)).isEqualTo(CONFLICT);
    assertThat(storedNumbers()).isEqualTo(range(10, 100));
  }

  @Test
  void theOrderOfHeadersIsNotContent() {
    createTopic(BY_HAND);
    var headers = new LinkedHashMap<String, byte[]>();
    List.of("a", "b").forEach(name -> headers.put(name, new byte[1]));
    copy("outbox").send(0, 1, _ -> new Message("k", "s", headers, new byte[0]));

    assertThat(
            copy("outbox").send(0, 1, _ -> new Message("k", "s", headers.reversed(), new byte[0])))
        .containsExactly(DUPLICATE);
  }

  @Test
  void aSilentProducerIsForgottenEverywhereAndSealsDoNotRenewIt() {
    LaneInfo lane = createTopic(BY_HAND);
    new NamedCopy(cluster, "", TOPIC, "brief", 100_000).sendRows(0, 10);
    for (int i = 0; i < 9; i++) {
      lane = admin.move(lane.id(), lane.log() % 3 + 1);
      cluster.world().runFor(10 * SECOND);
    }
    assertThat(new NamedCopy(cluster, "", TOPIC, "brief", 100_000).sendRows(9, 10))
        .containsExactly(DUPLICATE);
    cluster.world().runFor(50 * SECOND);

    for (int i = 0; i < 3; i++) {
      lane = admin.move(lane.id(), lane.log() % 3 + 1);
      cluster.world().runFor(10 * SECOND);
    }
    assertThat(copy("brief").sendRows(9, 10)).containsExactly(STORED);
  }

  @Test
  void aGapThatIsFilledLaterIsAConflict() {
    admin.createTopic(TOPIC, 4, BY_HAND);
    NamedCopy skipping = copy("outbox");
    skipping.sendRows(0, 50);
    skipping.sendRows(51, 100);

    NamedCopy late = copy("outbox");
    assertThat(late.sendRows(50, 51)).containsExactly(CONFLICT);
    assertThat(late.complaint).contains("number 50 was skipped");
  }

  @Test
  void aReplayOfMoreThanALaneRemembersIsNoConflict() {
    createTopic(BY_HAND);
    copy("outbox").sendRows(0, 40_000);

    assertThat(Set.copyOf(copy("outbox").sendRows(0, 40_000))).containsExactly(DUPLICATE);
  }

  @Test
  void whileWatermarksAreAwaitedOnlyNamedSendsWaitAndLaterSealsLoseNone() {
    LaneInfo lane = createTopic(BY_HAND);
    copy("outbox").sendRows(0, 100);
    Trap lost = cluster.aim().atPeerFrame(NamedProducerTest::isPage).always().drop();
    for (int i = 0; i < 5; i++) {
      lane = admin.move(lane.id(), lane.log() % 3 + 1);
      cluster.world().runFor(2 * SECOND);
    }

    NamedCopy waiting = copy("outbox");
    assertThat(waiting.sendRows(90, 110)).containsOnly(UNKNOWN);
    assertThat(admin.read(lane.id())).isEmpty();
    cluster.await("an unnamed send", cluster.producer(TOPIC).send("merchant", "order")::isSaved);
    cluster.nodes().forEach(node -> node.machine().losePower());
    lost.disarm();
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();

    List<Object> replay = copy("outbox").sendRows(90, 110);
    assertThat(replay.subList(0, 10)).containsOnly(DUPLICATE);
    assertThat(replay.subList(10, 20)).containsOnly(STORED);
  }

  @Test
  void aFloodsNamedLaneMatesNeedNoWatermarksAtItsSplitOrItsMerge() {
    createTopic(TopicSettings.DEFAULT);
    NamedCopy mates = copy("outbox");
    mates.sendRows(0, 100);
    Trap lost = cluster.aim().atPeerFrame(NamedProducerTest::isPage).always().drop();
    SimProducer seller = cluster.producer(TOPIC);
    for (int order = 0; order < 100_000 && !lost.hasSprung(); order++) {
      seller.send("seller", "o" + order);
      cluster.world().runFor(10_000);
    }

    assertThat(lost.hasSprung()).as("a child in another log asks for watermarks").isTrue();
    assertThat(mates.sendRows(100, 200)).containsOnly(STORED);
    cluster.await("they merge", () -> admin.openLanes(TOPIC).size() == 1);
    assertThat(mates.sendRows(200, 300)).containsOnly(STORED);
  }

  private static boolean isPage(Frame frame) {
    return PeerMessage.CODEC.kindOf(frame.bytes()) == PeerMessage.WatermarkPage.class;
  }

  private NamedCopy copy(String name) {
    return new NamedCopy(cluster, "", TOPIC, name);
  }

  private LaneInfo createTopic(TopicSettings settings) {
    admin.createTopic(TOPIC, 1, settings);
    cluster.world().runFor(2 * SECOND);
    return admin.openLanes(TOPIC).getFirst();
  }

  private Object sendChanged(long number) {
    return copy("outbox")
        .send(number, number + 1, _ -> message("o" + number, "changed"))
        .getFirst();
  }

  private List<Long> storedNumbers() {
    return admin.view().lanes().stream()
        .flatMap(lane -> admin.read(lane.id()).stream())
        .map(delivery -> delivery.id().counter())
        .toList();
  }
}
