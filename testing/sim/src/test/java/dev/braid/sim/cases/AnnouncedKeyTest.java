package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator spreads a key before its sale. */
class AnnouncedKeyTest {
  private static final String KEY = "brightmarrow";

  private Shop shop;

  @Test
  void aQuietKeyStaysSpreadOverEveryLogUntilItsTime() {
    open(1);
    assertThat(announce(KEY, 6, 40)).isEqualTo(new Result.Done());
    List<LaneInfo> lanes = shop.lanesOf(KEY);
    assertThat(lanes).hasSize(6).allMatch(it -> it.range().isWithinOneKey());
    assertThat(lanes.stream().collect(Collectors.groupingBy(LaneInfo::log)).values())
        .hasSize(3)
        .allMatch(ofOneLog -> ofOneLog.size() == 2);

    shop.run(35);
    assertThat(shop.lanesOf(KEY)).isEqualTo(lanes);
    shop.run(30);
    assertThat(shop.hasItsStartingRanges()).isTrue();
    shop.close();
  }

  @Test
  void itsSaleNeedsNoSplit() {
    open(1);
    announce(KEY, 12, 60);
    List<LaneInfo> lanes = shop.lanesOf(KEY);
    shop.run(10);
    shop.merchant(KEY).at(2_000);
    shop.run(5);

    assertThat(shop.lanesOf(KEY)).hasSize(12).isEqualTo(lanes);
    shop.close();
  }

  @Test
  void aLaterWordSpreadsItFurtherAndAReleaseEndsTheHold() {
    open(1);
    announce(KEY, 3, 600);
    assertThat(announce(KEY, 7, 600)).isEqualTo(new Result.Done());
    List<LaneInfo> lanes = shop.lanesOf(KEY);
    assertThat(lanes).hasSize(9);
    shop.run(10);
    assertThat(shop.lanesOf(KEY)).isEqualTo(lanes);
    assertRefused(
        shop.admin.call(new Operation.MergeLanes(lanes.getFirst().id(), List.of())), "release it");

    shop.admin.call(new Operation.ReleaseKey(Shop.TOPIC, KEY), Result.Done.class);
    shop.run(30);
    assertThat(shop.hasItsStartingRanges()).isTrue();
    shop.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void twoKeysOfOneLaneAreSpreadThroughAPowerCut(long seed) {
    open(seed);
    List<String> keys = Shop.keysIn(shop.startingLaneOf(KEY).range(), 2);
    for (String key : keys) {
      shop.merchant(key).at(30);
      shop.admin.start(new Operation.SplitKey(Shop.TOPIC, key, 5, now() + 600_000), _ -> {});
      shop.run(0.1 + shop.world.dice().nextDouble() / 5);
    }
    List<SimNode> nodes = shop.cluster.nodes();
    nodes.forEach(it -> it.machine().losePower());
    shop.run(1);
    nodes.forEach(SimNode::start);
    shop.run(40);

    assertThat(keys).allSatisfy(key -> assertThat(shop.lanesOf(key)).hasSize(5));
    shop.close();
  }

  /** A log's time is then a day ahead, or in its next era. */
  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void itHoldsOnceClocksThatWereAheadAreRight(int days) {
    open(1);
    for (long skewMillis : List.of(Duration.ofDays(days).toMillis(), 0L)) {
      shop.cluster.nodes().forEach(node -> node.machine().skewWallClock(skewMillis));
      shop.run(skewMillis == 0 && days > 30 ? 140 : 10);
    }
    assertThat(announce(KEY, 4, 30)).isEqualTo(new Result.Done());
    shop.run(25);
    assertThat(shop.lanesOf(KEY)).hasSize(4);
    shop.run(30);
    assertThat(shop.hasItsStartingRanges()).isTrue();
    shop.close();
  }

  @Test
  void badWordsChangeNothing() {
    open(1);
    assertRefused(announce(KEY, 1, 60), "2 to 32");
    assertRefused(announce(KEY, 33, 60), "2 to 32");
    assertRefused(announce(KEY, 4, -60), "has passed");
    assertRefused(shop.admin.call(new Operation.ReleaseKey(Shop.TOPIC, KEY)), "not announced");
    shop.run(2);
    assertThat(shop.seals()).isEmpty();

    for (int i = 0; i < 32; i++) {
      assertThat(announce("merchant" + i, 2, i == 0 ? 60 : 600)).isEqualTo(new Result.Done());
    }
    assertRefused(announce(KEY, 2, 600), "at most 32");
    shop.run(60);
    assertThat(announce(KEY, 2, 600)).isEqualTo(new Result.Done());
    shop.close();
  }

  /** A worker takes 1,000 a second, and quiet lanes merge after 3 s. */
  private void open(long seed) {
    shop = new Shop(seed, 3, 3, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(3));
    shop.ledger(12, 1_000_000);
    shop.everyone().at(30);
    shop.run(2);
  }

  private Result announce(String key, int ways, int seconds) {
    return shop.admin.call(new Operation.SplitKey(Shop.TOPIC, key, ways, now() + 1_000L * seconds));
  }

  private long now() {
    return shop.world.wallMillis();
  }

  private static void assertRefused(Result result, String why) {
    assertThat(Result.problemOf(result).code()).isEqualTo(Problem.Code.INVALID);
    assertThat(Result.problemOf(result).message()).contains(why);
  }
}
