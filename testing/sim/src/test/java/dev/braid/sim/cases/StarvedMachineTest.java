package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One machine is short of CPU, as some always are among many. Each case stopped a path there. */
class StarvedMachineTest {
  @Test
  void aQuietLaneKeepsUpThoughItsTripsAreLongAndUneven() {
    Shop shop = Shop.byHand(3, 3);
    Machine producer = shop.producers.getFirst().machine();
    Traffic quiet = shop.merchant("quiet").from(shop.producers.subList(0, 1)).at(8);
    shop.run(5);
    shop.world
        .network()
        .tap(it -> it.to() == producer ? shop.world.dice().between(0, 1_000 * MILLISECOND) : 0);
    shop.run(30);
    shop.close();

    assertThat(quiet.acknowledgements().longest()).isLessThan(3_000);
  }

  @Test
  void aLeaderThatHasLostOneFollowerWaitsForTheOther() {
    Shop shop = Shop.byHand(3, 3);
    LaneInfo lane = shop.startingLaneOf("quiet");
    List<SimNode> followers = followersOf(shop, lane.log());
    shop.merchant("quiet").at(50);
    followers.getFirst().machine().losePower();
    shop.run(4);
    int term = termOf(shop, lane.log());
    followers.getLast().machine().stall(1_500 * MILLISECOND);
    shop.run(4);

    assertThat(termOf(shop, lane.log())).isEqualTo(term);
  }

  @Test
  void aNodeThatCannotReadItsClientsGivesWayThoughEveryLogIsLate() {
    Shop shop = new Shop(12, 12);
    LaneInfo lane = shop.startingLaneOf("quiet");
    SimNode starved = shop.cluster.leaderOf(lane.log());
    shop.cluster.nodes().forEach(it -> it.machine().disk().syncTime(120 * MILLISECOND));
    shop.run(3);
    RawClient crowd = new RawClient(shop.cluster, "crowd", starved).greet();
    shop.merchant("quiet").at(20);
    shop.run(1);
    starved.machine().limitCpu(2_000);
    for (int i = 0; i < 10_000; i++) {
      crowd.send(new Request.Reach(starved.id()));
    }
    shop.run(2);

    assertThat(shop.cluster.leaderOf(lane.log())).isNotSameAs(starved);
  }

  private static List<SimNode> followersOf(Shop shop, int log) {
    return shop.admin.view().log(log).orElseThrow().voters().stream()
        .map(ReplicaId::node)
        .map(node -> shop.cluster.nodes().get(node - 1))
        .filter(node -> node != shop.cluster.leaderOf(log))
        .toList();
  }

  private static int termOf(Shop shop, int log) {
    return shop.cluster.leaderOf(log).broker().view().log(log).orElseThrow().term();
  }
}
