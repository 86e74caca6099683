package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SplitAfterAFailoverTest {
  @Test
  void aNodeThatLeadsTwoLogsGetsNoMoreOfASaleThanTheOthers() {
    Shop shop = new Shop(6, 6);
    shop.ledger(24, MILLISECOND);
    shop.everyone().at(300);
    shop.run(1);
    shop.cluster.nodes().getLast().machine().kill();
    shop.run(2);
    shop.merchant("hot").ofOrdersAtOnce(10_000).at(5_000);
    shop.run(0.5);

    Collection<Long> lanesByNode =
        shop.lanesOf("hot").stream()
            .collect(groupingBy(lane -> shop.cluster.leaderOf(lane.log()).id(), counting()))
            .values();
    assertThat(lanesByNode).hasSize(5);
    assertThat(Collections.max(lanesByNode) - Collections.min(lanesByNode)).isLessThan(2);
  }
}
