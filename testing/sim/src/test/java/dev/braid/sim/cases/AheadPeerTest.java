package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The controller's leader loses packets, and gives way. Logs that it did not lead carry on. */
class AheadPeerTest {
  @Test
  @KnownBug(value = "peer-ahead-is-ignored", sometimes = true)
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
}
