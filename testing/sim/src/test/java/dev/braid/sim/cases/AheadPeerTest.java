package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The controller's leader changes. Logs that it did not lead carry on. */
class AheadPeerTest {
  @Test
  void aNewControllersOtherLogsAreNotHeldUp() {
    Shop shop = new Shop(5, 4, 12, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT);
    shop.ledger(4, 20_000);
    SimNode victim = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    ProducerOptions relaying = ProducerOptions.DEFAULT.withDirectConnections(2);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, relaying)).limit(8).toList();
    shop.run(1);
    List<Traffic> others = new ArrayList<>();
    for (LaneInfo lane : shop.startingLanes) {
      Traffic traffic = shop.merchants(Shop.keysIn(lane.range(), 10)).from(producers).at(30);
      if (!victim.leads(lane.log())) {
        others.add(traffic);
      }
    }
    shop.run(2);
    shop.world.network().impair(victim.machine(), 0, 0.1);
    shop.run(15);
    shop.close();

    others.forEach(it -> assertThat(it.acknowledgements().longest()).isLessThan(Shop.QUIET_MILLIS));
  }

  @Test
  void aFollowerTakesEntriesFromALeaderThatHeardOfTheNewControllerFirst() {
    Shop shop = Shop.byHand(4, 4);
    SimNode behind = shop.cluster.nodes().getLast();
    shop.run(3);
    shop.cluster
        .aim()
        .atPeerFrame(it -> it.to() == behind.machine() && isNewsFromTheController(shop, it))
        .always()
        .hold(500 * Clock.MILLISECOND);
    shop.cluster.leaderOf(Ids.CONTROLLER_LOG).machine().kill();
    shop.run(0.2);
    // Without node 1, log 3 needs nodes 3 and 4, and log 4 needs nodes 4 and 2.
    boolean secondLeads = shop.cluster.leaderOf(Ids.CONTROLLER_LOG).id() == 2;
    SimNode ahead = shop.cluster.nodes().get(secondLeads ? 2 : 1);
    LaneInfo lane =
        shop.startingLanes.stream()
            .filter(it -> it.log() == (secondLeads ? 3 : 4))
            .findAny()
            .orElseThrow();
    shop.world.network().reset(ahead.machine(), behind.machine());
    shop.run(0.005);

    Traffic traffic = shop.merchants(Shop.keysIn(lane.range(), 10)).at(500);
    shop.run(0.2);
    shop.close();

    assertThat(traffic.acknowledgements().longest()).isLessThan(Shop.QUIET_MILLIS);
    assertThat(shop.marks("node.peer_ahead")).isPositive();
  }

  private static boolean isNewsFromTheController(Shop shop, SimNetwork.Frame frame) {
    return PeerMessage.CODEC.kindOf(frame.bytes()) == PeerMessage.Update.class
        && shop.cluster.nodes().stream()
            .anyMatch(it -> it.machine() == frame.from() && it.leads(Ids.CONTROLLER_LOG));
  }
}
