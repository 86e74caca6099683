package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sale is more than all three brokers can take. Its producers send the other keys too. */
@Execution(ExecutionMode.CONCURRENT)
class OversizedSaleTest {
  private final Shop shop =
      new Shop(
          3,
          12,
          TopicSettings.DEFAULT,
          LogSettings.DEFAULT,
          Tuning.DEFAULT.withLaneMessagesPerSecond(20_000));
  private final Crew ledger = shop.ledger(12, 100_000);
  private Traffic others;
  private Traffic sale;
  private long began;

  /** The brokers have room for about 35,000 a second of it. */
  @ParameterizedTest(name = "{0} producers")
  @ValueSource(ints = {6, 100})
  void itWaitsInItsProducersAndOtherKeysDoNot(int producers) {
    start(producers);
    shop.cluster.nodes().forEach(it -> it.machine().limitCpu(15_000));
    sale.rampTo(70_000, 3);
    shop.run(2);
    List<Sent> backlog = sale.sends();
    sale.at(100);
    while (!backlog.stream().allMatch(Sent::isSaved) && shop.world.now() < began + 12 * SECOND) {
      shop.run(0.25);
    }
    assertThat(backlog).allMatch(Sent::isSaved);
    shop.run(5);
    shop.close();

    var atThePeak = LongStream.range(2, 6).map(this::savedInSecond).summaryStatistics();
    assertThat(atThePeak.getAverage())
        .isGreaterThan(0.9 * atThePeak.getMax())
        .isGreaterThan(30_000);
    assertThat(sale.deliveriesTo(ledger).lastSecond().p99()).isLessThan(Shop.QUIET_MILLIS);
    assertThatOthersWereQuiet();
  }

  @Test
  @KnownBug(
      value = "sealed-backlog",
      failure = "other keys. Expecting actual: ([5-9]|1[0-5])\\d\\.\\d+ to be less than: 50")
  void norDoTheyIfItComesInHalfASecond() {
    start(100);
    shop.cluster.nodes().forEach(it -> it.machine().limitCpu(15_000));
    sale.rampTo(70_000, 0.5);
    shop.run(0.5);
    sale.stop();
    shop.run(2);
    shop.close();

    assertThatOthersWereQuiet();
  }

  @Test
  void brokersThatAreShortOfPacketsTakeAllOfItInBatches() {
    start(300);
    shop.cluster.nodes().forEach(it -> it.machine().narrow(14_000, 1L << 30));
    sale.rampTo(30_000, 3);
    shop.run(3);
    shop.close();

    assertThatOthersWereQuiet();
    assertThat(sale.acknowledgements().longest()).isLessThan(5_000);
  }

  @Test
  @KnownBug(
      value = "sale-waits-beside-slow-disks",
      failure = "actual: 1\\d{3}\\.\\d+ to be less than: 1000",
      sometimes = true)
  void aSaleIsNotStarvedForADelayThatItDoesNotCause() {
    start(100);
    sale.rampTo(15_000, 1);
    shop.cluster.nodes().forEach(it -> it.machine().disk().syncTime(60 * MILLISECOND));
    shop.run(10);
    shop.close();

    assertThat(sale.acknowledgements().longest()).isLessThan(5_000);
    assertThat(sale.acknowledgements().lastSecond().p99()).isLessThan(1_000);
  }

  private void start(int count) {
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, ProducerOptions.DEFAULT))
            .limit(count)
            .toList();
    others = shop.everyone().from(producers).ofOrdersAtOnce(100_000).at(3_000);
    sale = shop.merchant("hot").from(producers).ofOrdersAtOnce(100_000);
    shop.run(3);
    began = shop.world.now();
  }

  private long savedInSecond(long second) {
    return sale.acknowledgements().all().stream()
        .filter(it -> (it.sentAt() + it.nanos() - began) / SECOND == second)
        .count();
  }

  private void assertThatOthersWereQuiet() {
    assertThat(shop.marks("intake.paced")).isPositive();
    assertThat(others.acknowledgements().since(began).worstSecondP99())
        .as("other keys")
        .isLessThan(Shop.QUIET_MILLIS);
    assertThat(others.deliveriesTo(ledger).since(began).worstSecondP99())
        .as("other keys")
        .isLessThan(Shop.QUIET_MILLIS);
  }
}
