package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** A machine that loses power closes none of its connections. */
class VanishedClientsTest {
  @Test
  void aNodeLetsGoOfItsConnectionsWithinAMinute() {
    Shop shop = Shop.byHand(1, 1);
    SimNode node = shop.cluster.nodes().getFirst();
    shop.everyone().burst(40);
    shop.run(1);
    assertThat(node.machine().connections()).isPositive();

    shop.cluster.clients().forEach(client -> client.losePower());
    shop.run(60);

    assertThat(node.machine().connections()).isZero();
  }
}
