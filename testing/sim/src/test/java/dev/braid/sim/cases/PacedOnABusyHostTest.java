package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The brokers have room for all of a sale, but their commits are slow in short spells. */
class PacedOnABusyHostTest {
  private Shop shop;

  @Test
  void noWriteWaitsFiveSeconds() {
    shop = shopWithLanesOf(1_000);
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

  /** It is large enough for slow commits to be taken for a full log, and has never fitted. */
  @ParameterizedTest(name = "between spells, a sync takes {0} ms")
  @ValueSource(ints = {1, 30})
  @Tag("slow")
  void norDoesOneOfALargeSale(int betweenMillis) {
    shop = shopWithLanesOf(20_000);
    shop.ledger(6, 100_000);
    var producers = Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(60).toList();
    shop.everyone().from(producers).at(1_000);
    Traffic sale = shop.merchant("hot").from(producers).ofOrdersAtOnce(10_000);
    shop.run(2);
    sale.rampTo(42_000, 1);
    for (int spell = 0; spell < 20; spell++) {
      syncIn(30);
      syncIn(betweenMillis);
    }
    sale.stop();
    shop.close();

    assertThat(sale.acknowledgements().longest()).isLessThan(5_000);
  }

  private static Shop shopWithLanesOf(long messagesPerSecond) {
    return new Shop(
        3,
        10,
        TopicSettings.DEFAULT,
        LogSettings.DEFAULT,
        Tuning.DEFAULT.withLaneMessagesPerSecond(messagesPerSecond));
  }

  private void syncIn(int millis) {
    shop.cluster.nodes().forEach(it -> it.machine().disk().steadySyncTime(millis * MILLISECOND));
    shop.run(0.3);
  }
}
