package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lane has left a node that is far behind. A send need not get through to it to learn that. */
class RefusingRelayTest {
  private final Shop shop = Shop.byHand(3, 3);
  private SimProducer producer;
  private SimNode relay;
  private LaneInfo lane;

  @BeforeEach
  void findALaneThatIsRelayed() {
    producer =
        shop.cluster.startProducer(Shop.TOPIC, ProducerOptions.DEFAULT.withDirectConnections(1));
    shop.run(1);
    relay =
        shop.cluster.nodes().stream()
            .filter(it -> it.machine().heardAt(producer.machine()) > 0)
            .max((a, b) -> Long.compare(heard(a, producer), heard(b, producer)))
            .orElseThrow();
    lane =
        shop.startingLanes.stream().filter(it -> leaderOf(it) != relay).findFirst().orElseThrow();
  }

  @Test
  void aSendThatItsRelayRefusesGoesStraightToTheLanesSuccessor() {
    LaneInfo other =
        shop.startingLanes.stream().filter(it -> leaderOf(it) == relay).findFirst().orElseThrow();
    shop.admin.call(new Operation.MoveLane(lane.id(), other.log()));
    backUp(relay, leaderOf(lane), lane.log());

    Sent sent = producer.send(Shop.keysIn(lane.range(), 1).getFirst(), "order");
    shop.run(0.2);

    assertThat(shop.marks("relay.pushed_back")).isOne();
    assertThat(sent.isSaved()).isTrue();
    assertThat(shop.cluster.readAll()).hasSize(1);
  }

  @Test
  void aRelayThatRefusesASendNamesTheLogsNewLeader() {
    SimNode old = leaderOf(lane);
    old.machine().pause();
    shop.run(1.5);
    old.machine().resume();
    shop.run(0.2);
    backUp(relay, old, lane.log());

    Sent sent = producer.send(Shop.keysIn(lane.range(), 1).getFirst(), "order");
    shop.run(0.2);

    assertThat(shop.marks("relay.pushed_back")).isPositive();
    assertThat(sent.isSaved()).isTrue();
  }

  private static long heard(SimNode node, SimProducer producer) {
    return node.machine().heardAt(producer.machine());
  }

  private SimNode leaderOf(LaneInfo lane) {
    return shop.cluster.leaderOf(lane.log());
  }

  private void backUp(SimNode relay, SimNode leader, int log) {
    shop.world
        .network()
        .tap(frame -> frame.to() == leader.machine() && isRelayed(frame) ? 300 * MILLISECOND : 0);
    RawClient crowd = new RawClient(shop.cluster, "crowd", relay).greet();
    for (int i = 0; i < 2_000; i++) {
      crowd.send(new Request.Relay(leader.id(), Request.CODEC.encode(new Request.Locate(log))));
    }
    shop.run(1.25);
  }

  private static boolean isRelayed(SimNetwork.Frame frame) {
    try {
      return PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.Relayed;
    } catch (MalformedException fromAClient) {
      return false;
    }
  }
}
