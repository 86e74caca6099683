package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.TopicSettings;
import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Every broker is short of CPU at once, so that moving lanes cannot help. CPU is modelled as a
 * limit on packets, which are most of what a message costs. The only cure is larger batches.
 */
@Execution(ExecutionMode.CONCURRENT)
class PacketShortageTest {
  private static final int BROKERS = 3;
  private static final int PRODUCERS = 150;

  /** As in a flash sale, each producer sends the hot key to each broker 20 times a second. */
  private static final int SALE_PER_SECOND = 20 * PRODUCERS * BROKERS;

  /** The sale would need 6,000 for sends and answers that had a packet each. */
  private static final int PACKETS_PER_SECOND = 5_500;

  private static final Tuning SMALL_BROKERS =
      new Tuning(1, 4 * MILLISECOND, 6_000, 40 << 20, 30_000, 120_000, 30_000, 256 << 20);

  private final Shop shop =
      new Shop(BROKERS, 6, TopicSettings.DEFAULT, LogSettings.DEFAULT, SMALL_BROKERS);
  private Traffic others;
  private Traffic sale;

  @Test
  void theHotKeyIsBatchedUntilTheOtherKeysAreQuickAgain() {
    startSale();
    limitPackets();
    shop.run(4);
    long settled = shop.world.now();
    shop.run(2);
    shop.close();
    assertThat(sale.acknowledgements().longest()).isLessThan(1_000);
    assertThat(others.acknowledgements().since(settled).p99()).isLessThan(Shop.QUIET_MILLIS);
  }

  @Test
  void aBacklogRaisesTheThroughputUntilItIsGone() {
    startSale();
    shop.cluster.nodes().forEach(it -> it.machine().narrow(PACKETS_PER_SECOND / 3, 1 << 30));
    shop.run(2);
    limitPackets();
    shop.run(4);
    long settled = shop.world.now();
    shop.run(1);
    shop.close();
    assertThat(sale.acknowledgements().longest()).isLessThan(5_000);
    assertThat(others.acknowledgements().since(settled).p99()).isLessThan(Shop.QUIET_MILLIS);
  }

  private void startSale() {
    shop.ledger(6, MILLISECOND / 20);
    var crowd = Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(PRODUCERS).toList();
    others = shop.everyone().from(crowd).at(SALE_PER_SECOND / 10);
    sale = shop.merchant("hot").from(crowd).ofBytes(200).ofOrdersAtOnce(100_000);
    sale.rampTo(SALE_PER_SECOND, 1);
    shop.run(1);
    assertThat(shop.lanesOf("hot")).hasSizeGreaterThanOrEqualTo(BROKERS);
  }

  private void limitPackets() {
    shop.cluster.nodes().forEach(it -> it.machine().narrow(PACKETS_PER_SECOND, 1 << 30));
  }
}
