package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A split that nobody asked for completes, whoever crashes and whenever. */
@Execution(ExecutionMode.CONCURRENT)
class InterruptedSplitTest {
  private static final String HOT = "hot";
  private static final double BRIEF_MILLIS = 5_000;

  enum Step {
    DECIDED,
    RESERVING,
    RESERVED,
    SEALED,
    OPENING,
    OPENED,
    REDIRECTING,
    AWAITING_PARENT,
    PARENT_FINISHED
  }

  enum Party {
    PARENTS_LEADER,
    CHILDS_LEADER,
    CONTROLLER,
    EVERY_NODE,
    PRODUCER,
    WORKER
  }

  static Stream<Arguments> crashes() {
    return Arrays.stream(Party.values())
        .flatMap(party -> Arrays.stream(Step.values()).map(step -> Arguments.of(party, step)));
  }

  @ParameterizedTest(name = "{0} at {1}")
  @MethodSource("crashes")
  void aSplitCompletesAfterACrash(Party party, Step step) {
    Shop shop = new Shop(3, 1);
    Crew ledger = shop.ledger(8, 4 * MILLISECOND);
    LaneInfo parent = shop.admin.move(shop.startingLanes.getFirst().id(), awayFromController(shop));
    Traffic sale = shop.merchant(HOT).at(30);
    shop.run(2);
    Runnable crash = crashOf(party, shop, ledger, parent);
    long[] crashedAt = {0};
    at(
        step,
        shop,
        () -> {
          crashedAt[0] = shop.world.now();
          crash.run();
        });
    sale.at(500);
    shop.cluster.await("the crash", () -> crashedAt[0] > 0);
    shop.run(6);
    sale.stop();
    shop.cluster.awaitWhole();
    shop.cluster.finish();

    assertThat(shop.lanesOf(HOT)).hasSizeGreaterThan(1);
    assertThat(sale.acknowledgements().longest()).isLessThan(BRIEF_MILLIS);
    if (party != Party.PRODUCER) {
      assertThat(sale.sends()).allMatch(Sent::isSaved);
    }
  }

  /** A log of lanes that is led by neither the controller's leader nor the first lane's. */
  private static int awayFromController(Shop shop) {
    int controller = shop.cluster.leaderOf(Ids.CONTROLLER_LOG).id();
    return shop.admin.view().logs().stream()
        .filter(
            log -> log.leader() != controller && log.id() != shop.startingLanes.getFirst().log())
        .findFirst()
        .orElseThrow()
        .id();
  }

  private static Runnable crashOf(Party party, Shop shop, Crew ledger, LaneInfo parent) {
    SimNode leader = shop.cluster.leaderOf(parent.log());
    SimNode controller = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    List<SimNode> nodes = shop.cluster.nodes();
    return switch (party) {
      case PARENTS_LEADER -> () -> cutPower(shop, List.of(leader), 5);
      case CHILDS_LEADER ->
          () ->
              cutPower(
                  shop, nodes.stream().filter(n -> n != leader && n != controller).toList(), 5);
      case CONTROLLER -> () -> cutPower(shop, List.of(controller), 5);
      case EVERY_NODE -> () -> cutPower(shop, nodes, 1);
      case PRODUCER -> shop.producers.getFirst()::crash;
      case WORKER -> ledger.readerOf(parent)::crash;
    };
  }

  private static void cutPower(Shop shop, List<SimNode> nodes, int seconds) {
    nodes.forEach(node -> node.machine().losePower());
    shop.world.after(seconds * SECOND, () -> nodes.forEach(SimNode::start));
  }

  private static void at(Step step, Shop shop, Runnable crash) {
    switch (step) {
      case DECIDED -> shop.cluster.aim().atLogLine("sealing: kind=SPLIT", _ -> crash.run());
      case RESERVING -> atPeerMessage(PeerMessage.Reserve.class, shop, crash);
      case RESERVED -> atPeerMessage(PeerMessage.Reserved.class, shop, crash);
      case SEALED -> shop.cluster.aim().atLogLine("sealed: kind=SPLIT", _ -> crash.run());
      case OPENING -> atPeerMessage(PeerMessage.Open.class, shop, crash);
      case OPENED -> atPeerMessage(PeerMessage.Opened.class, shop, crash);
      case REDIRECTING ->
          shop.cluster
              .aim()
              .atReply(Reply.Refused.class, it -> it.refusal() instanceof Refusal.Sealed)
              .then(_ -> crash.run());
      case AWAITING_PARENT -> atPeerMessage(PeerMessage.Await.class, shop, crash);
      case PARENT_FINISHED -> atPeerMessage(PeerMessage.Finished.class, shop, crash);
    }
  }

  /** Just after the first leaves, so that it may or may not arrive. */
  private static void atPeerMessage(Class<? extends PeerMessage> type, Shop shop, Runnable crash) {
    shop.cluster
        .aim()
        .atPeerFrame(frame -> type.isInstance(PeerMessage.CODEC.decode(frame.bytes())))
        .then(_ -> shop.world.after(shop.world.dice().between(0, MILLISECOND / 2), crash));
  }

  @Test
  void aSplitCompletesAndIsReadWhileTheWholeControllerIsDown() {
    Shop shop = new Shop(7, 1);
    Crew ledger = shop.ledger(12, MILLISECOND);
    ClusterView view = shop.admin.view();
    List<Integer> controllers = nodesOf(view.log(Ids.CONTROLLER_LOG).orElseThrow());
    LogInfo apart =
        view.logs().stream()
            .filter(log -> Collections.disjoint(nodesOf(log), controllers))
            .findFirst()
            .orElseThrow();
    shop.admin.move(shop.startingLanes.getFirst().id(), apart.id());
    Traffic sale = shop.merchant(HOT).at(100);
    shop.run(2);
    List<SimNode> down = controllers.stream().map(id -> shop.cluster.nodes().get(id - 1)).toList();
    down.forEach(node -> node.machine().losePower());
    shop.run(3);
    sale.rampTo(3_000, 2);
    shop.run(4);
    sale.stop();
    ledger.awaitCaughtUp();

    assertThat(shop.marks("seal.split")).isPositive();
    assertThat(sale.acknowledgements().longest()).isLessThan(BRIEF_MILLIS);
    assertThat(sale.deliveriesTo(ledger).lastSecond().p99()).isLessThan(QUIET_MILLIS);
    down.forEach(SimNode::start);
    shop.cluster.awaitWhole();
    shop.close();
    assertThat(shop.lanesOf(HOT)).as("what the controller has learned").hasSizeGreaterThan(3);
  }

  private static List<Integer> nodesOf(LogInfo log) {
    return log.voters().stream().map(ReplicaId::node).toList();
  }
}
