package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three nodes form one district, so there are six ways from a relay to a leader. */
class RelayTickTest {
  private final Shop shop = Shop.byHand(3, 12);

  @Test
  void aBusyRelaySendsAPacketEachTickAndGetsOneBack() {
    Traffic traffic = sendForTwoSeconds(7_500);

    assertThat(count("to_relay.Appends")).isGreaterThan(8_000);
    assertThat(count("from_node.Relayed")).isLessThan(2_000);
    assertThat(count("from_node.RelayedBack")).isLessThanOrEqualTo(count("from_node.Relayed"));
    assertThat(traffic.acknowledgements().p99()).isLessThan(30);
  }

  @Test
  void aQuietRelayHoldsNothingBack() {
    sendForTwoSeconds(3_000);

    // A tick would allow 1,200.
    assertThat(count("from_node.Relayed")).isGreaterThan(2_400);
  }

  private Traffic sendForTwoSeconds(int perSecond) {
    shop.cluster.nodes().forEach(node -> node.machine().disk().steadySyncTime(5 * MILLISECOND));
    ProducerOptions options = ProducerOptions.DEFAULT.withDirectConnections(1);
    var crowd =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, options)).limit(150).toList();
    shop.run(1);
    Traffic traffic = shop.everyone().from(crowd).at(perSecond);
    shop.run(2);
    shop.close();
    return traffic;
  }

  private long count(String kind) {
    return shop.cluster.marks().get("frames." + kind);
  }
}
