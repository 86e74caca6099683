package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The way from one producer to one node grows 120 ms longer. Nothing is lost and nothing is full.
 *
 * <p>{@code RoundTrips} keeps one quickest trip for all of a producer's nodes, so the longer way
 * looks like 120 ms of queueing for as long as the producer also writes to a nearer node. A window
 * that only such a delay holds narrow must widen again, or the lane carries less than is offered.
 */
class FarNodeTest {
  private final Shop shop = new Shop(3, 3);
  private final SimProducer producer = shop.producers.getFirst();

  @Test
  void aLongerWayToOneNodeCostsOnlyItsLength() {
    Traffic far = sendFor(30, 120, 20);

    assertThat(far.acknowledgements().longest()).isLessThan(5_000);
  }

  @Test
  void aLongerWayToOneNodeFailsNoSend() {
    Traffic far = sendFor(150, 120, 20);

    assertThat(far.sends().stream().filter(it -> !it.isSaved()).count())
        .as("failed sends, of %d", far.count())
        .isZero();
  }

  @Test
  void controlTheProducerWritesToNoNearerNode() {
    assertThat(sendFor(30, 120, 0).acknowledgements().longest()).isLessThan(1_000);
  }

  @Test
  void controlTheWayIsOnly80MsLonger() {
    assertThat(sendFor(30, 80, 20).acknowledgements().longest()).isLessThan(1_000);
  }

  /** Returns the traffic to the far node: 30 messages a second. */
  private Traffic sendFor(int seconds, int extraMillis, int nearPerSecond) {
    LaneInfo farLane = shop.startingLanes.get(0);
    LaneInfo nearLane = shop.startingLanes.get(1);
    Machine farNode = shop.cluster.leaderOf(farLane.log()).machine();
    assertThat(shop.cluster.leaderOf(nearLane.log()).machine()).isNotSameAs(farNode);
    Traffic far = to(farLane).from(List.of(producer)).at(30);
    Traffic near = to(nearLane).from(List.of(producer)).at(nearPerSecond);
    // Most of the node's producers are near it, so it has no reason to shed the lane.
    Traffic others = to(farLane).from(shop.producers.subList(1, 4)).at(150);
    shop.run(6);

    shop.world
        .network()
        .tap(
            frame ->
                frame.from() == producer.machine() && frame.to() == farNode
                    ? extraMillis * MILLISECOND
                    : 0);
    shop.run(seconds);
    List.of(far, near, others).forEach(Traffic::stop);
    shop.cluster.await(
        "every answer",
        () -> far.sends().stream().noneMatch(it -> it.answer() == Sent.Answer.PENDING));
    shop.cluster.finish();
    return far;
  }

  private Traffic to(LaneInfo lane) {
    return shop.merchants(Shop.keysIn(lane.range(), 20));
  }
}
