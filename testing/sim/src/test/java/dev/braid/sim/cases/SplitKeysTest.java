package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A split names its key in reports, and not in the directory, which every client may read. */
class SplitKeysTest {
  private static final String HOT = "brightmarrow";

  private final Shop shop = new Shop(3, 3);

  @Test
  void theNameOutlastsTheSaleAndEveryNodesRestart() {
    shop.ledger(12, 5 * MILLISECOND);
    shop.everyone().at(30);
    LaneInfo lane = shop.startingLaneOf(HOT);
    Traffic sale = shop.merchant(HOT).at(20);
    sale.rampTo(1_200, 2);
    shop.run(3);
    shop.close();
    assertThat(keysOf(lane)).containsExactly(HOT);
    assertThat(shop.seals()).extracting(Seal::toString).noneMatch(it -> it.contains(HOT));

    shop.cluster.nodes().forEach(node -> node.machine().kill());
    shop.cluster.nodes().forEach(node -> node.start());
    shop.run(10);
    assertThat(keysOf(lane)).containsExactly(HOT);
  }

  @Test
  void aSplitAmongManyKeysBlamesNone() {
    LaneInfo lane = shop.startingLaneOf(HOT);
    shop.matesOf(HOT).at(100);
    shop.run(3);
    shop.admin.split(lane.id(), 2);
    assertThat(keysOf(lane)).isEmpty();
    shop.close();
  }

  @Test
  void anAnnouncedKeyThatHasSentNothingIsNamedIfItsLeaderIsAskedFirst() {
    LaneInfo lane = shop.startingLaneOf(HOT);
    shop.ledger(1, MILLISECOND).workers.getFirst().setPaused(true);
    shop.matesOf(HOT).burst(100);
    shop.run(1);
    Host host = shop.cluster.client("operator").boot();
    var leader = new Contact(List.of(shop.cluster.leaderOf(lane.log()).machine().address()), "");
    var split = new Operation.SplitKey(Shop.TOPIC, HOT, 4, host.loop().wallMillis() + 600_000);
    host.loop().execute(() -> Call.start(host, leader, split, 10 * SECOND, _ -> {}));
    shop.run(3);

    assertThat(keysOf(lane)).containsExactly(HOT);
    assertThat(shop.admin.view().toString()).doesNotContain(HOT);
  }

  private List<String> keysOf(LaneInfo lane) {
    return shop.cluster.leaderOf(lane.log()).broker().report().lanes().stream()
        .filter(it -> it.lane() == lane.id() && it.sealed())
        .findAny()
        .orElseThrow()
        .hotKeys()
        .stream()
        .map(NodeReport.HotKey::key)
        .toList();
  }
}
