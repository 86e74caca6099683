package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.TopicSettings;
import dev.braid.log.LogSettings;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A key's second sale begins at full rate, at each moment around the merge of its first. The runs
 * are the same until then, so one without a second sale says when the merge will commit.
 */
@Execution(ExecutionMode.CONCURRENT)
class SaleDuringMergeTest {
  private static final String HOT = "hot";
  private static long mergeAt;

  private final Shop shop =
      new Shop(6, 6, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(2));
  private final Crew ledger = shop.ledger(18, MILLISECOND);
  private final List<SimProducer> producers =
      Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(32).toList();
  private final Traffic mates = shop.matesOf(HOT).from(producers).at(100);
  private final Traffic sale = shop.merchant(HOT).from(producers);

  SaleDuringMergeTest() {
    shop.run(2.5);
    sale.at(4_000);
    shop.run(1);
    sale.at(10);
  }

  @BeforeAll
  static void findTheMerge() {
    Shop shop = new SaleDuringMergeTest().shop;
    shop.world.runUntil(() -> shop.marks("seal.merge") > 0, 60 * SECOND);
    assertThat(shop.marks("seal.merge")).isOne();
    mergeAt = shop.world.now();
    shop.close();
  }

  @ParameterizedTest(name = "{0} ms after the merge")
  @ValueSource(ints = {-300, -60, -25, -15, -10, -6, -3, -2, -1, 0, 1, 5, 20, 200})
  void theOtherKeysAreNotDelayed(int millis) {
    shop.world.runFor(mergeAt + millis * MILLISECOND - shop.world.now());
    long start = shop.world.now();
    sale.at(4_000);
    shop.run(1.5);
    shop.close();

    assertThat(mates.acknowledgements().since(start).longest()).isLessThan(QUIET_MILLIS);
    assertThat(mates.deliveriesTo(ledger).since(start).longest()).isLessThan(QUIET_MILLIS);
    assertThat(sale.deliveriesTo(ledger).lastSecond().p99()).isLessThan(QUIET_MILLIS);
    assertThat(shop.seals()).hasSizeLessThanOrEqualTo(4);
  }
}
