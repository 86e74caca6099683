package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Forty producers each send a split key 125 times a second, as they do in a flash sale. */
class LingeringTest {
  private static final int PRODUCERS = 40;
  private static final int SALE_PER_SECOND = 125 * PRODUCERS;

  /** Its leaders are busy from 500 appends a second. */
  private static final Tuning SMALL_BROKERS =
      new Tuning(1, 4 * MILLISECOND, 4_000, 40 << 20, 30_000, 120_000, 30_000, 256 << 20);

  private Shop shop;
  private List<SimProducer> crowd;
  private Traffic others;
  private Traffic sale;

  @Test
  void nothingLingersWhileBrokersHaveCapacityToSpare() {
    startSale(Tuning.DEFAULT);
    long settled = shop.world.now();
    shop.run(2);
    shop.close();

    assertThat(sale.acknowledgements().since(settled).p99()).isLessThan(12);
  }

  /** If a lingering send made its lane look overdue, the next would wait for it, and linger. */
  @Test
  void onBusyBrokersASplitKeyLingersOnceAndNoOtherKeyDoes() {
    startSale(SMALL_BROKERS);
    long settled = shop.world.now();
    shop.run(2);
    shop.close();

    assertThat(sale.acknowledgements().since(settled).p99()).isBetween(14.0, 24.0);
    assertThat(others.acknowledgements().since(settled).p99()).isLessThan(12);
  }

  @Test
  void aLightKeyThatIsAlsoSplitDoesNotLinger() {
    startSale(SMALL_BROKERS);
    Traffic light = shop.merchant("light").from(crowd).ofOrdersAtOnce(1_000).at(2_000);
    shop.run(1);
    light.at(25);
    shop.run(1);
    assertThat(shop.lanesOf("light")).hasSizeGreaterThan(1);
    long settled = shop.world.now();
    shop.run(2);
    shop.close();

    assertThat(light.acknowledgements().since(settled).p99()).isLessThan(12);
  }

  @Test
  void aProducerWhoseSendsAreFarApartDoesNotLinger() {
    startSale(SMALL_BROKERS);
    Traffic trickle = shop.merchant("hot").at(5);
    shop.run(4);
    shop.close();

    assertThat(trickle.acknowledgements().longest()).isLessThan(15);
  }

  @Test
  void aCallerThatAwaitsEachAnswerSoonStopsLingering() {
    startSale(SMALL_BROKERS);
    var producer = shop.producers.getFirst();
    long start = shop.world.now();
    for (int i = 0; i < 300; i++) {
      var sent = producer.send("hot", "order", 16);
      shop.world.runUntil(sent::isSaved, 100 * MILLISECOND);
    }
    long each = (shop.world.now() - start) / 300;
    shop.close();

    assertThat(each).isLessThan(10 * MILLISECOND);
  }

  private void startSale(Tuning tuning) {
    shop = new Shop(6, 24, TopicSettings.DEFAULT, LogSettings.DEFAULT, tuning);
    shop.cluster.nodes().forEach(node -> node.machine().disk().steadySyncTime(MILLISECOND));
    shop.ledger(24, MILLISECOND);
    crowd = Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(PRODUCERS).toList();
    others = shop.everyone().from(crowd).at(600);
    sale = shop.merchant("hot").from(crowd).ofOrdersAtOnce(100_000);
    sale.rampTo(SALE_PER_SECOND, 1);
    shop.run(2);
    assertThat(shop.lanesOf("hot")).hasSizeGreaterThan(1);
  }
}
