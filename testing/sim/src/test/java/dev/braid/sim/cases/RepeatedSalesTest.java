package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The audit's load. Few orders are open at once, so a lane's rate swings widely, and each sale
 * begins with what is left of the last one's orders.
 */
@Execution(ExecutionMode.CONCURRENT)
class RepeatedSalesTest {
  private static final int SALES = 4;
  private static final int OPEN_ORDERS = 64;
  private static final int EVENTS_PER_ORDER = 12;

  private int sale;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void smallSalesOnSlowWorkersSpareEveryOtherKey(long seed) {
    Shop shop =
        new Shop(seed, 4, 8, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(3));
    Crew ledger = shop.ledger(10, 1_080_000);
    Traffic quiet =
        shop.traffic(openOrders(shop, () -> "quiet-" + shop.world.dice().nextInt(500))).at(1_000);
    Traffic hot = shop.traffic(openOrders(shop, () -> "hot-" + sale % 3));
    for (; sale < SALES; sale++) {
      shop.run(11);
      hot.at(2_500);
      shop.run(6);
      hot.stop();
    }
    shop.close();

    assertThat(shop.seals(Seal.Kind.MERGE)).isNotEmpty();
    assertThat(quiet.acknowledgements().worstSecondP99()).isLessThan(QUIET_MILLIS);
    assertThat(quiet.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
  }

  /** Its first thousands of sends are all refused by the last sale's lanes, and sent again. */
  @Test
  void aSecondSaleIsNoticedThoughEveryProducersMapIsFromTheFirst() {
    Shop shop = new Shop(3, 3, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(3));
    Crew ledger = shop.ledger(16, MILLISECOND);
    List<SimProducer> crowd =
        Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(200).toList();
    Traffic mates = shop.matesOf("hot").at(100);
    Traffic sale = shop.merchant("hot").from(crowd).ofOrdersAtOnce(10_000);
    shop.run(3);
    for (int i = 0; i < 2; i++) {
      sale.at(3_000);
      shop.run(2);
      sale.stop();
      shop.run(12);
      assertThat(shop.hasItsStartingRanges()).isTrue();
    }
    shop.close();

    assertThat(mates.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void aSaleIsNoticedInALaneThatAnotherHasOnlyJustLeftBehind() {
    Shop shop = new Shop(3, 1);
    Crew ledger = shop.ledger(24, MILLISECOND);
    Traffic mates = shop.everyone().at(200);
    shop.run(3);
    shop.merchant("first").at(2_500);
    shop.run(0.25);
    shop.merchant("second").at(2_500);
    shop.run(2);
    shop.close();

    assertThat(mates.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void aSaleIsNoticedInALaneThatHasOnlyJustOpened() {
    double worst = 0;
    for (int seed = 1; seed <= 10; seed++) {
      Shop shop = new Shop(seed, 3, 1, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT);
      Crew ledger = shop.ledger(10, MILLISECOND);
      Traffic mates = shop.everyone().at(1_000);
      shop.run(3);
      shop.admin.split(shop.startingLaneOf("hot").id(), 2);
      shop.merchant("hot").at(4_000);
      shop.run(2);
      shop.close();

      worst = Math.max(worst, mates.deliveriesTo(ledger).worstSecondP99());
    }
    assertThat(worst).isLessThan(QUIET_MILLIS);
  }

  /** The first split plans for more load than all the workers have room for. */
  @Test
  void aSaleIsNoticedWhileAnotherSplitsLoadIsStillPromised() {
    Shop shop = new Shop(4, 1);
    Crew ledger = shop.ledger(8, MILLISECOND);
    Traffic mates = shop.everyone().at(200);
    shop.run(3);
    Traffic first = shop.merchant("first").at(6_000);
    shop.run(0.03);
    first.stop();
    shop.run(0.17);
    shop.merchant("second").at(2_500);
    shop.run(2);
    shop.close();

    assertThat(mates.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
  }

  /** The key of one of a few open orders. One that is finished gives its place to a new one. */
  private static Supplier<String> openOrders(Shop shop, Supplier<String> newKeys) {
    String[] keys = new String[OPEN_ORDERS];
    int[] events = new int[OPEN_ORDERS];
    return () -> {
      int order = shop.world.dice().nextInt(OPEN_ORDERS);
      if (events[order]++ % EVENTS_PER_ORDER == 0) {
        keys[order] = newKeys.get();
      }
      return keys[order];
    };
  }
}
