package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The brokers have room for all of a sale, but their commits are slow in short spells. */
class PacedOnABusyHostTest {
  private final Shop shop =
      new Shop(
          3,
          10,
          TopicSettings.DEFAULT,
          LogSettings.DEFAULT,
          Tuning.DEFAULT.withLaneMessagesPerSecond(1_000));

  @Test
  void noWriteWaitsFiveSeconds() {
    shop.ledger(6, 20_000);
    var producers = Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(6).toList();
    shop.everyone().from(producers).at(300);
    Traffic sale = shop.merchant("hot").from(producers).ofOrdersAtOnce(10_000);
    shop.run(2);
    sale.at(700);
    shop.run(2);
    for (int spell = 0; spell < 25; spell++) {
      syncIn(30);
      sale.at(3_000);
      syncIn(1);
    }
    sale.stop();
    shop.close();

    assertThat(sale.acknowledgements().longest()).isLessThan(5_000);
  }

  private void syncIn(int millis) {
    shop.cluster.nodes().forEach(it -> it.machine().disk().steadySyncTime(millis * MILLISECOND));
    shop.run(0.3);
  }
}
