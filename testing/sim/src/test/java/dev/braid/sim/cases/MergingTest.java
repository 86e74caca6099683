package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows a sale: lanes merge back, and retention clears their lineage away. */
@Execution(ExecutionMode.CONCURRENT)
class MergingTest {
  private static final String HOT = "hot";
  private static final long COST_NANOS = 4 * MILLISECOND;

  @ParameterizedTest(name = "{0} a second of other traffic")
  @ValueSource(ints = {0, 30, 210})
  void quietChildrenMergeBackToTheStartingLanesWithin90Seconds(int others) {
    Shop shop = new Shop(3, 3);
    Crew ledger = shop.ledger(24, COST_NANOS);
    Traffic everyone = shop.everyone().at(others).burst(1);
    long end = holdASale(shop);
    shop.run(90);

    assertThat(shop.hasItsStartingRanges()).as("%s", shop.openLanes()).isTrue();
    assertThat(shop.openLanes().stream().map(LaneInfo::log).distinct()).hasSize(3);
    everyone.burst(1);
    shop.close();
    assertThat(everyone.deliveriesTo(ledger).since(end + SECOND).worstSecondP99())
        .isLessThan(QUIET_MILLIS);
  }

  @Test
  void aLoadThatComesAndGoesQuicklyKeepsItsLanes() {
    Shop shop = new Shop(3, 3);
    shop.ledger(12, COST_NANOS);
    shop.everyone().at(30);
    Traffic wave = shop.merchant(HOT);
    squareWave(shop, wave, 2, 5, 15);
    List<Seal> settled = shop.seals();
    squareWave(shop, wave, 6, 5, 15);

    assertThat(settled).isNotEmpty();
    assertThat(shop.seals()).hasSameSizeAs(settled);
    shop.close();
  }

  @Test
  void aLoadThatReturnsJustAfterEachMergeSoonStopsTheMerging() {
    Shop shop = new Shop(3, 3);
    shop.ledger(12, COST_NANOS);
    shop.everyone().at(30);
    Traffic wave = shop.merchant(HOT);
    squareWave(shop, wave, 3, 3, 50);
    List<Seal> settled = shop.seals();
    squareWave(shop, wave, 3, 3, 50);

    assertThat(settled).anyMatch(seal -> seal.kind() == Seal.Kind.MERGE);
    assertThat(shop.seals()).hasSameSizeAs(settled);
    shop.close();
  }

  @Test
  void lineageIsRetiredByAgeAndIsNotNeededAfterwards() {
    Shop shop = new Shop(3, 3, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(30)));
    assertLineageIsRetired(shop, 16);
  }

  @Test
  void lineageIsRetiredBySizeAndIsNotNeededAfterwards() {
    LogSettings usual = LogSettings.DEFAULT;
    LogSettings smallSegments =
        new LogSettings(
            256 << 10,
            usual.tailEntries(),
            usual.cacheBytes(),
            usual.copyBytesPerSecond(),
            usual.scrubBytesPerSecond(),
            usual.trustDisk());
    TopicSettings settings = TopicSettings.DEFAULT.withRetentionBytes(512 << 10);
    assertLineageIsRetired(new Shop(3, 3, settings, smallSegments, Tuning.DEFAULT), 2_000);
  }

  private static void assertLineageIsRetired(Shop shop, int valueBytes) {
    shop.ledger(12, COST_NANOS);
    SimProducer asleep = shop.cluster.producer(TOPIC);
    Traffic everyone = shop.everyone().ofBytes(valueBytes).at(20);
    holdASale(shop);
    shop.run(300); // A lane outlives the two minutes in which a producer may ask about it.

    assertThat(shop.hasItsStartingRanges()).isTrue();
    assertThat(shop.seals().size()).as("seals that are remembered").isZero();
    assertThat(shop.admin.view().lanes()).hasSize(3);
    assertThat(shop.cluster.nodes()).flatMap(node -> node.broker().report().lanes()).hasSize(3);

    shop.cluster.nodes().forEach(node -> node.machine().losePower());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.cluster.awaitWhole();
    Crew newcomer = shop.crew("newcomer", GroupSettings.DEFAULT);
    newcomer.group.owedSince(shop.world.now());
    newcomer.hire(1, 20_000);
    Sent late = asleep.send(HOT, "order");
    shop.close();
    assertThat(newcomer.hasHandled(late)).isTrue();
    assertThat(newcomer.hasHandled(everyone.sends().getFirst())).isFalse();
  }

  /** Returns when it ended. */
  private static long holdASale(Shop shop) {
    Traffic sale = shop.merchant(HOT).at(20);
    shop.run(3);
    sale.rampTo(1_200, 3);
    shop.run(3);
    assertThat(shop.lanesOf(HOT)).hasSizeGreaterThan(4);
    sale.stop();
    return shop.world.now();
  }

  private static void squareWave(Shop shop, Traffic wave, int cycles, int on, int off) {
    for (int cycle = 0; cycle < cycles; cycle++) {
      shop.run(off);
      wave.at(600);
      shop.run(on);
      wave.stop();
    }
  }
}
