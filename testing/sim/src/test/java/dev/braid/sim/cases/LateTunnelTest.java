package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A log's leader stops during a long call, just as the worker is cut off from its other replicas.
 */
class LateTunnelTest {
  @ParameterizedTest
  @CsvSource({"7, false", "7, true", "20, false", "20, true"})
  void aLongCallKeepsItsSlice(int nodes, boolean cut) {
    Shop shop = new Shop(nodes, nodes);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    ledger.hire(4, MILLISECOND);
    shop.run(6);
    LaneInfo lane = shop.startingLanes.getFirst();
    ledger.workers.forEach(worker -> worker.delaying(_ -> 25 * SECOND));
    shop.producers.getFirst().send(Shop.keysIn(lane.range(), 1).getFirst(), "order");
    shop.run(1);
    SimWorker caller = ledger.readerOf(lane);
    ledger.workers.forEach(worker -> worker.delaying(_ -> 0));
    SimNode leader = shop.cluster.leaderOf(lane.log());
    List<Integer> replicas =
        shop.admin.view().logs().stream()
            .filter(log -> log.id() == lane.log())
            .flatMap(log -> log.voters().stream().map(ReplicaId::node))
            .toList();

    shop.cluster.nodes().stream()
        .filter(node -> cut && node != leader && replicas.contains(node.id()))
        .forEach(node -> shop.cluster.world().network().cut(caller.machine(), node.machine()));
    leader.stop();
    shop.run(6);

    assertThat(ledger.group.redeliveries()).isZero();
  }
}
