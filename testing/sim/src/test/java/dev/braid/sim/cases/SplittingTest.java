package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which loads split a lane with no operator, and which do not. */
@Execution(ExecutionMode.CONCURRENT)
class SplittingTest {
  private static final String HOT = "hot";

  @Test
  void oneFloodingKeyIsSpreadOverLogsAndWorkers() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(12, MILLISECOND);
    Traffic everyone = shop.everyone().at(150);
    Traffic mates = shop.matesOf(HOT).at(50);
    Traffic sale = shop.merchant(HOT).at(10);
    shop.run(4);
    sale.rampTo(4_000, 2);
    shop.run(2);
    List<Integer> shares = ledger.sharesDuring(() -> shop.run(1));
    List<LaneInfo> lanes = shop.lanesOf(HOT);
    shop.close();

    assertThat(lanes).hasSizeBetween(5, 40);
    assertThat(lanes.stream().map(LaneInfo::log).distinct()).hasSize(3);
    assertThat(shares).as("messages a second, by worker").allMatch(share -> share < 750);
    assertThat(shop.openLanes()).filteredOn(shop.startingLanes::contains).hasSize(2);
    assertQuiet(ledger, everyone, mates);
    assertThat(sale.deliveriesTo(ledger).lastSecond().p99()).isLessThan(QUIET_MILLIS);
  }

  /**
   * The first second of the real thing: 20 µs a message, and a climb to 250,000 a second in 3 s.
   */
  @Test
  void aFlashSaleIsSplitByItsSlopeBeforeItsWorkerIsFull() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(24, 20_000);
    Traffic mates = shop.matesOf(HOT).at(750);
    Traffic sale = shop.merchant(HOT).at(400);
    shop.run(5);
    long start = shop.world.wallMillis();
    sale.rampTo(250_000 / 3.0, 1);
    shop.close();

    assertThat(shop.seals()).hasSize(1);
    assertThat(shop.seals().getFirst().timeMillis() - start).as("at 70%").isLessThan(400);
    assertThat(shop.lanesOf(HOT)).as("enough for the peak").hasSizeGreaterThan(250_000 / 35_000);
    assertQuiet(ledger, mates, sale);
  }

  @Test
  void aCrowdOfWarmKeysIsSlicedForSlowWorkersAndMakesNoLanes() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(12, MILLISECOND);
    Traffic crowd = shop.merchants(Shop.keysIn(shop.startingLanes.getFirst().range(), 60)).at(100);
    shop.run(3);
    crowd.rampTo(2_400, 3);
    shop.run(3);

    assertThat(shop.seals()).isEmpty();
    assertThat(shop.cursorOf(shop.startingLanes.getFirst()).slices()).hasSizeBetween(4, 24);
    shop.close();
    assertQuiet(ledger, crowd);
  }

  @Test
  void aCrowdOfWarmKeysIsCutBetweenKeys() {
    Shop shop = withLanesLimitedTo(4_000);
    Crew ledger = shop.ledger(12, MILLISECOND);
    List<String> keys = Shop.keysIn(shop.startingLanes.getFirst().range(), 60);
    Traffic crowd = shop.merchants(keys).at(100);
    shop.run(3);
    crowd.rampTo(2_400, 3);
    shop.run(3);
    shop.close();

    assertThat(shop.openLanes()).hasSizeBetween(3 + 3, 3 + 24);
    assertThat(keys).allMatch(key -> shop.lanesOf(key).size() == 1);
    assertQuiet(ledger, crowd);
  }

  @Test
  void aSlowCreepSplitsBeforeAnyBacklogForms() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(6, MILLISECOND);
    Traffic mates = shop.matesOf(HOT).at(50);
    Traffic creep = shop.merchant(HOT).at(200);
    creep.rampTo(850, 40);
    assertThat(shop.lanesOf(HOT)).as("at 90% of one worker").hasSizeGreaterThan(1);
    creep.rampTo(1_200, 10);
    shop.close();

    assertQuiet(ledger, mates, creep);
  }

  @ParameterizedTest(name = "workers take {0} a second")
  @ValueSource(ints = {1_000, 10_000})
  void aCliffOfFiveTimesWhatAWorkerTakesSparesTheLaneMates(int capacity) {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(16, SECOND / capacity);
    Traffic mates = shop.matesOf(HOT).at(capacity / 10.0);
    shop.run(3);
    long start = shop.world.wallMillis();
    Traffic sale = shop.merchant(HOT).at(5.0 * capacity);
    shop.run(2);
    shop.close();

    assertThat(shop.seals().getFirst().timeMillis() - start).isLessThan(100);
    assertQuiet(ledger, mates);
    assertThat(sale.deliveriesTo(ledger).lastSecond().p99()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void aWarmLaneThatJumpsPastItsWorkerSparesTheLaneMates() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(8, MILLISECOND);
    Traffic mates = shop.matesOf(HOT).at(350);
    shop.run(4);
    shop.merchant(HOT).at(1_000);
    shop.run(2);
    shop.close();

    assertQuiet(ledger, mates);
  }

  @Test
  void theLullAfterABusySpellDoesNotHideASale() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(10, MILLISECOND);
    Traffic mates = shop.matesOf(HOT).at(125);
    Traffic sale = shop.merchant(HOT).at(400);
    shop.run(8);
    sale.stop();
    shop.run(3);
    for (int step = 1; step <= 30; step++) {
      sale.at(2_500.0 * step / 30);
      shop.run(0.01);
    }
    shop.run(1);
    shop.close();

    assertQuiet(ledger, mates);
  }

  @Test
  void workersThatAreSlowOnlyWhileColdCauseNoSeal() {
    Shop shop = new Shop(3, 9);
    Crew ledger = shop.ledger(18, 15 * MILLISECOND);
    shop.run(2);
    shop.everyone().at(1_500);
    shop.run(0.6);
    ledger.workers.forEach(worker -> worker.costing(20_000));
    shop.run(4);
    shop.close();

    assertThat(shop.seals()).isEmpty();
  }

  /** A lane may take a tenth of the usual bytes here, since every copy is kept on the heap. */
  @Test
  void largeMessagesAtALowRateSplitALaneOverLogs() {
    Tuning usual = Tuning.DEFAULT;
    Tuning tuning =
        new Tuning(
            usual.logsPerNode(),
            usual.commitPaceNanos(),
            usual.laneMessagesPerSecond(),
            usual.laneBytesPerSecond() / 10,
            usual.mergeQuietMillis(),
            usual.producerWindowMillis(),
            usual.replaceAfterMillis(),
            usual.diskReserveBytes());
    Shop shop = new Shop(3, 3, TopicSettings.DEFAULT, LogSettings.DEFAULT, tuning);
    Crew ledger = shop.ledger(4, 20_000);
    Traffic mates = shop.matesOf(HOT).at(20);
    shop.run(3);
    shop.merchant(HOT).ofBytes(100_000).at(100);
    shop.run(3);
    shop.close();

    assertThat(shop.lanesOf(HOT).stream().map(LaneInfo::log).distinct()).hasSizeGreaterThan(1);
    assertQuiet(ledger, mates);
  }

  @Test
  void workersThatSlowDownSplitALaneWhoseRateHasNotChanged() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(10, MILLISECOND);
    Traffic steady = shop.merchant(HOT).at(150);
    shop.run(5);
    assertThat(shop.seals()).isEmpty();
    ledger.workers.forEach(worker -> worker.costing(10 * MILLISECOND));
    shop.run(10);
    shop.close();

    assertThat(shop.lanesOf(HOT)).hasSizeGreaterThan(2);
    assertThat(steady.deliveriesTo(ledger).lastSecond().p99()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void severalSalesAtOnceAllSplit() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(24, MILLISECOND);
    Traffic everyone = shop.everyone().at(300);
    List<String> keys =
        Stream.of(0, 1)
            .flatMap(i -> Shop.keysIn(shop.startingLanes.get(i).range(), 202).stream().skip(200))
            .toList();
    shop.run(3);
    List<Traffic> sales = keys.stream().map(shop::merchant).toList();
    for (int step = 1; step <= 100; step++) {
      for (Traffic sale : sales) {
        sale.at(20 * step);
      }
      shop.run(0.02);
    }
    shop.run(3);
    shop.close();

    assertThat(keys).allMatch(key -> shop.lanesOf(key).size() > 2);
    assertQuiet(ledger, everyone);
    for (Traffic sale : sales) {
      assertThat(sale.deliveriesTo(ledger).lastSecond().p99()).isLessThan(QUIET_MILLIS);
    }
  }

  @Test
  void aRunawaySubKeyIsIsolatedAndCausesNoFurtherSplits() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(8, MILLISECOND);
    Traffic mates = shop.matesOf(HOT).at(100);
    Traffic otherOrders = shop.merchant(HOT).at(20);
    shop.run(3);
    shop.merchant(HOT).ofOneOrder("runaway").at(1_500);
    shop.run(2);
    int splits = shop.seals(Seal.Kind.SPLIT).size();
    shop.run(40);

    assertThat(shop.admin.laneOf(TOPIC, HOT, "runaway").range().width()).isEqualTo(1);
    assertThat(shop.seals(Seal.Kind.SPLIT)).hasSize(splits).hasSizeBetween(1, 2);
    shop.close();
    assertQuiet(ledger, mates, otherOrders);
  }

  @Test
  void aRunawaySubKeyThatOutrunsItsBrokerIsPushedBackOn() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(4, 2_000);
    Traffic mates = shop.matesOf(HOT).at(200);
    shop.run(2);
    shop.merchant(HOT).ofOneOrder("runaway").at(250_000);
    shop.run(0.4);
    shop.close();

    assertThat(shop.marks("intake.pushed_back")).isPositive();
    assertThat(shop.admin.laneOf(TOPIC, HOT, "runaway").range().width()).isEqualTo(1);
    assertThat(shop.seals()).hasSize(1);
    assertQuiet(ledger, mates);
  }

  @Test
  void ordinarySkewCausesNoSeal() {
    Shop shop = new Shop(3, 9);
    Crew ledger = shop.ledger(9, MILLISECOND);
    // Zipf's law, near enough: the first of a thousand merchants sends a tenth.
    Traffic skewed =
        shop.traffic(() -> "merchant" + (int) StrictMath.pow(1_000, shop.world.dice().nextDouble()))
            .at(1_500);
    shop.run(40);
    shop.close();

    assertThat(shop.seals()).isEmpty();
    assertQuiet(ledger, skewed);
  }

  @ParameterizedTest(name = "{1} a second for {2} s, above {0}")
  @CsvSource({"20, 20000, 0.002", "200, 20000, 0.002", "200, 600, 0.2", "20, 300, 0.2"})
  void shortBurstsThatOneWorkerSoonClearsCauseNoSeal(int usual, int burst, double seconds) {
    Shop shop = new Shop(3, 3);
    shop.ledger(6, MILLISECOND);
    shop.matesOf(HOT).at(usual);
    Traffic bursts = shop.merchant(HOT);
    for (int i = 0; i < 12; i++) {
      shop.run(3.0137);
      bursts.at(burst);
      shop.run(seconds);
      bursts.stop();
    }
    shop.close();

    assertThat(shop.seals().stream().map(Seal::reason)).isEmpty();
  }

  @Test
  void aKeyThatKeepsGrowingSplitsThreeLevelsDeepWithinAMinute() {
    Shop shop = withLanesLimitedTo(500);
    Crew ledger = shop.ledger(80, 8 * MILLISECOND);
    Traffic sale = growTwoHundredFold(shop);

    assertThat(shop.lanesOf(HOT)).anyMatch(lane -> lane.origin().depth() >= 3);
    assertThat(sale.deliveriesTo(ledger).longest()).as("it kept up").isLessThan(1_000);
    assertThat(shop.producers).allMatch(producer -> producer.core().mapFetches() == 0);
  }

  @Test
  void onDefaultLimitsItsGroupKeepsUpWithAKeyThatKeepsGrowing() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(80, 8 * MILLISECOND);
    Traffic sale = growTwoHundredFold(shop);

    assertThat(sale.deliveriesTo(ledger).longest()).isLessThan(1_000);
    assertThat(shop.producers).allMatch(producer -> producer.core().mapFetches() == 0);
  }

  private static Traffic growTwoHundredFold(Shop shop) {
    Traffic sale = shop.merchant(HOT).at(25);
    for (int second = 0; second < 40; second++) {
      sale.rampTo(25 * StrictMath.pow(200, (second + 1) / 40.0), 1);
    }
    shop.run(3);
    shop.close();
    return sale;
  }

  /** Its slope is lost in chance over 50 ms, yet it must split before its worker is full. */
  @Test
  void aRampInASlowLaneSplitsBeforeItsLaneMatesWait() {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(16, MILLISECOND / 4);
    Traffic mates = shop.matesOf(HOT).at(200);
    Traffic sale = shop.merchant(HOT).ofOrdersAtOnce(100_000).at(20);
    shop.run(4);
    sale.rampTo(10_000, 1);
    shop.close();

    assertThat(shop.seals().getFirst().reason()).endsWith("rising");
    assertThat(mates.deliveriesTo(ledger).longest()).isLessThan(15);
  }

  @Test
  void splittingCanBeTurnedOffAndOn() {
    Shop shop = Shop.byHand(3, 3);
    shop.ledger(8, MILLISECOND);
    shop.merchant(HOT).at(1_500);
    shop.run(5);
    assertThat(shop.seals()).isEmpty();
    shop.admin.call(new Operation.AlterTopic(TOPIC, TopicSettings.DEFAULT), Result.Done.class);
    shop.run(2);

    assertThat(shop.lanesOf(HOT)).hasSizeGreaterThan(1);
    shop.close();
  }

  @Test
  void aProducerManyGenerationsBehindIsRedirectedByRefusalsAlone() {
    Shop shop = Shop.byHand(3, 1);
    shop.ledger(3, 20_000);
    SimProducer stale = shop.cluster.producer(TOPIC);
    Traffic pipelined = shop.everyone().from(List.of(stale)).burst(100);
    shop.run(1);
    shop.admin.merge(shop.admin.split(shop.startingLanes.getFirst().id(), 4));
    for (int generation = 0; generation < 5; generation++) {
      shop.admin.split(shop.openLanes().get(generation).id(), 3);
    }
    Trap calls = shop.cluster.aim().atReply(Reply.Answer.class, _ -> true).always();
    pipelined.burst(2_000);
    shop.run(1);

    assertThat(calls.count()).isZero();
    assertThat(stale.core().redirects()).isPositive();
    assertThat(stale.core().mapFetches()).isZero();
    shop.close();
    assertThat(pipelined.acknowledgements().longest()).isLessThan(QUIET_MILLIS);
  }

  /** Scales the brokers down with the workers, so that slices alone are not enough. */
  private static Shop withLanesLimitedTo(long messagesPerSecond) {
    Tuning usual = Tuning.DEFAULT;
    Tuning tuning =
        new Tuning(
            usual.logsPerNode(),
            usual.commitPaceNanos(),
            messagesPerSecond,
            usual.laneBytesPerSecond(),
            usual.mergeQuietMillis(),
            usual.producerWindowMillis(),
            usual.replaceAfterMillis(),
            usual.diskReserveBytes());
    return new Shop(3, 3, TopicSettings.DEFAULT, LogSettings.DEFAULT, tuning);
  }

  private static void assertQuiet(Crew crew, Traffic... traffics) {
    for (Traffic traffic : traffics) {
      assertThat(traffic.acknowledgements().worstSecondP99())
          .as("to acknowledgement")
          .isLessThan(QUIET_MILLIS);
      assertThat(traffic.deliveriesTo(crew).worstSecondP99())
          .as("to delivery")
          .isLessThan(QUIET_MILLIS);
    }
  }
}
