package dev.braid.sim.scorecard;

import dev.braid.sim.scorecard.Load.Cluster;
import dev.braid.sim.scorecard.Load.Handler;
import dev.braid.sim.scorecard.Load.Sale;
import dev.braid.sim.scorecard.Load.Slowdown;
import dev.braid.sim.scorecard.Load.Stall;
import dev.braid.sim.scorecard.Load.Stall.Victim;
import dev.braid.sim.world.Dice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The loads of the scorecard, by name. Some draw their shape from the seed. */
final class Loads {
  private static final Cluster SMALL = Cluster.of(3, 3, 12, 1_000);
  private static final Cluster MEDIUM = Cluster.of(6, 12, 24, 1_000);

  private Loads() {}

  static Map<String, Function<Dice, Load>> all() {
    Map<String, Function<Dice, Load>> loads = new LinkedHashMap<>();
    addSales(loads);
    addLedgers(loads);
    addFullLedgers(loads);
    addRepeatedSales(loads);
    addLoadsThatNeedNoSeal(loads);
    addLimitedBrokers(loads);
    loads.put("random", dice -> random(dice, false));
    loads.put("random-limited", dice -> random(dice, true));
    return loads;
  }

  private static void addSales(Map<String, Function<Dice, Load>> loads) {
    loads.put("ramp", _ -> Load.of(SMALL, 400, 8, Sale.of(1, 2, 4_000, 3)));
    loads.put(
        "flash-sale-start",
        _ ->
            Load.of(
                Cluster.of(3, 3, 24, 50_000).withProducers(64),
                2_250,
                2,
                new Sale(0, 0, 1, 1, 83_000, 0, 0)));
    loads.put("cliff", _ -> Load.of(SMALL, 400, 5, Sale.of(1, 0, 5_000, 2)));
    loads.put(
        "cliff-fast-workers",
        _ -> Load.of(Cluster.of(3, 3, 12, 10_000), 1_500, 3, new Sale(0, 0, 1, 0, 50_000, 1, 0)));
    loads.put(
        "two-keys-at-once",
        _ ->
            Load.of(
                Cluster.of(3, 3, 12, 25_000),
                1_500,
                3,
                Sale.of(1, 0, 17_000, 1),
                Sale.of(1, 0, 17_000, 1).on(0, 1)));
    loads.put(
        "cliff-after-a-lull",
        dice ->
            Load.of(
                SMALL,
                200,
                9,
                new Sale(0, 1, 0, 0, 400, 5, 0),
                Sale.of(dice.nextDouble(5.2, 7), 0, 2_500, 1)));
    loads.put("creep", _ -> Load.of(SMALL, 300, 44, Sale.of(1, 40, 1_500, 2)));
    loads.put("warm-lane-jumps", _ -> Load.of(SMALL, 1_000, 5, Sale.of(1, 0, 1_200, 2)).skewed(0));
    loads.put(
        "slow-workers", _ -> Load.of(Cluster.of(3, 3, 16, 200), 100, 10, Sale.of(1, 3, 900, 4)));
    loads.put(
        "keeps-growing",
        _ ->
            Load.of(
                Cluster.of(6, 6, 48, 500),
                300,
                28,
                Sale.of(1, 1, 1_000, 24),
                Sale.of(8, 2, 3_000, 16),
                Sale.of(17, 2, 6_000, 7)));
    loads.put(
        "several-sales",
        _ ->
            Load.of(
                MEDIUM,
                1_000,
                8,
                Sale.of(1, 2, 3_000, 3),
                Sale.of(1, 1, 2_000, 4).on(1, 0),
                Sale.of(2, 2, 2_000, 2).on(0, 1)));
  }

  /** The workloads of the same names, with a quarter of their lanes, workers and traffic. */
  private static void addLedgers(Map<String, Function<Dice, Load>> loads) {
    loads.put(
        "slow-ledger",
        _ ->
            Load.of(
                Cluster.of(6, 10, 100, 500).withProducers(500),
                7_500,
                10,
                Sale.of(1, 3, 25_000, 5)));
    loads.put(
        "remote-calls",
        _ ->
            Load.of(
                Cluster.of(6, 10, 6, new Handler(10, 0, 1, 128)),
                5_000,
                7,
                Sale.of(1, 3, 25_000, 2)));
    loads.put(
        "real-ledger",
        _ ->
            Load.of(
                Cluster.of(6, 10, 10, new Handler(3, 0.02, 500, 1)),
                7_500,
                6,
                Sale.of(1, 2, 62_000, 2)));
  }

  /** The sales ask for about twice what the workers have to spare. One quiet key is split. */
  private static void addFullLedgers(Map<String, Function<Dice, Load>> loads) {
    Cluster cluster = Cluster.of(6, 24, 24, new Handler(1, 0.8, 5, 1)).withProducers(64);
    Sale sale = Sale.of(1, 3, 38_000, 3);
    loads.put("full-ledger", _ -> Load.of(cluster, 5_000, 13, sale).skewed(1.3));
    loads.put("full-ledger-new-topic", _ -> Load.of(cluster, 5_000, 9, sale.at(-5)).skewed(1.3));
    Sale[] small =
        IntStream.range(0, 8)
            .mapToObj(i -> Sale.of(1 + 0.4 * i, i % 3, 4_000, 4).on(i, 0))
            .toArray(Sale[]::new);
    loads.put("full-ledger-many-sales", _ -> Load.of(cluster, 9_000, 15, small).skewed(1.6));
    Cluster longCalls = Cluster.of(6, 24, 24, new Handler(1, 1, 100, 1)).withProducers(64);
    loads.put("full-ledger-long-calls", _ -> Load.of(longCalls, 5_000, 13, sale).skewed(1.3));
    loads.put("full-ledger-random", Loads::beyondTheLedger);
  }

  private static Load beyondTheLedger(Dice dice) {
    int workers = dice.between(4, 32);
    double workerRate = dice.scale(400, 1_500);
    int batch = dice.pick(List.of(1, 4, 16));
    int concurrency = dice.pick(List.of(1, 1, 4));
    double fullMillis = 1_000 * batch * concurrency / workerRate;
    double callMillis = Math.min(3, fullMillis / 4);
    var handler = new Handler(callMillis, (fullMillis - callMillis) / batch, batch, concurrency);
    Cluster cluster = Cluster.of(dice.between(3, 6), dice.between(12, 32), workers, handler);
    double quietRate = workers * workerRate * dice.nextDouble(0.1, 0.4);
    int count = dice.between(1, 4);
    double rate = (workers * workerRate - quietRate) * dice.nextDouble(1.3, 3) / count;
    Sale[] sales =
        Stream.generate(
                () ->
                    Sale.of(dice.nextDouble(1, 4), dice.pick(List.of(0, 1, 3)), rate, 3)
                        .on(dice.nextInt(4), dice.nextInt(2)))
            .limit(count)
            .toArray(Sale[]::new);
    return Load.of(cluster, quietRate, 16, sales).skewed(dice.nextDouble(0.5, 1.5));
  }

  /** The first sale's lanes have been quiet long enough to merge at about 36 s. */
  private static void addRepeatedSales(Map<String, Function<Dice, Load>> loads) {
    Sale first = Sale.of(1, 2, 5_000, 2);
    loads.put("sale-and-merge", _ -> Load.of(MEDIUM, 600, 80, first));
    loads.put(
        "sale-during-merge",
        dice -> Load.of(MEDIUM, 600, 64, first, Sale.of(dice.nextDouble(30, 56), 2, 5_000, 3)));
    loads.put("first-cliff", _ -> Load.of(MEDIUM, 600, 7, Sale.of(1, 0, 5_000, 2)));
    loads.put(
        "cliff-at-merge",
        dice -> Load.of(MEDIUM, 600, 44, first, Sale.of(dice.nextDouble(36.5, 38.5), 0, 5_000, 2)));
    loads.put(
        "ramp-at-merge",
        dice -> Load.of(MEDIUM, 600, 44, first, Sale.of(dice.nextDouble(36.5, 38.5), 1, 5_000, 2)));
    loads.put(
        "neighbour-during-merge",
        dice ->
            Load.of(
                MEDIUM, 600, 64, first, Sale.of(dice.nextDouble(30, 56), 1, 3_000, 3).on(0, 1)));
  }

  /** Only the seals count here: a stall of 300 ms breaks 50 ms whatever the broker does. */
  private static void addLoadsThatNeedNoSeal(Map<String, Function<Dice, Load>> loads) {
    loads.put("skew", _ -> Load.of(MEDIUM, 1_800, 20).skewed(1));
    loads.put(
        "short-bursts",
        _ ->
            Load.of(
                SMALL,
                300,
                12,
                Stream.of(1, 4, 7, 10)
                    .map(at -> new Sale(0, 0, at, 0, 1_200, 0.03, 0))
                    .toArray(Sale[]::new)));
    for (Victim victim : Victim.values()) {
      loads.put(
          "stall-" + victim.name().toLowerCase(Locale.ROOT).replace('_', '-'),
          _ -> Load.of(SMALL, 900, 8).with(new Stall(victim, 1, 0.1), new Stall(victim, 4, 0.3)));
    }
  }

  /** The workers could take it all: only the brokers' own limits call for a seal. */
  private static void addLimitedBrokers(Map<String, Function<Dice, Load>> loads) {
    Cluster fastWorkers = Cluster.of(6, 12, 12, 50_000).withProducers(64);
    Sale sale = Sale.of(1, 3, 9_000, 5);
    loads.put(
        "broker-short-of-cpu", _ -> Load.of(fastWorkers.limitedTo(8_000, 0), 1_200, 11, sale));
    loads.put(
        "broker-short-of-packets", _ -> Load.of(fastWorkers.limitedTo(0, 14_000), 1_200, 11, sale));
    Cluster threeBrokers = Cluster.of(3, 12, 12, 10_000).withProducers(100).limitedTo(16_000, 0);
    loads.put(
        "sale-of-twice-the-cluster",
        _ -> Load.of(threeBrokers, 3_000, 12, Sale.of(1, 3, 75_000, 2)));
    Cluster smallProducers = Cluster.of(3, 12, 12, 10_000).withProducers(500);
    loads.put(
        "sale-that-needs-batches",
        _ -> Load.of(smallProducers.limitedTo(0, 22_000), 3_000, 7, Sale.of(1, 3, 50_000, 3)));

    Load even = Load.of(fastWorkers, 4_000, 10).skewed(0);
    loads.put(
        "one-broker-loses-cpu", dice -> even.with(new Slowdown(1, dice.between(1_200, 2_600), 0)));
    loads.put(
        "one-broker-loses-packets",
        dice -> even.with(new Slowdown(1, 0, dice.between(1_500, 3_200))));
    loads.put(
        "every-broker-is-full", _ -> Load.of(fastWorkers.limitedTo(1_600, 0), 4_000, 10).skewed(0));
  }

  /**
   * There are always workers enough, and brokers enough, for the highest rate that it can reach.
   */
  private static Load random(Dice dice, boolean limited) {
    int brokers = dice.between(limited ? 5 : 3, 9);
    int lanes = dice.between(brokers, 3 * brokers);
    double workerRate = dice.scale(200, 4_000);
    double quietRate =
        Math.min(1_500, workerRate * Math.min(lanes, 8) * dice.nextDouble(0.05, 0.2));
    List<Sale> sales = new ArrayList<>();
    double at = 1;
    for (int left = dice.between(1, 3); left > 0; left--) {
      double rate = Math.min(8_000, workerRate * dice.nextDouble(1.2, 8));
      sales.add(
          new Sale(
              dice.nextInt(2),
              dice.nextInt(2),
              at,
              dice.chance(0.25) ? 0 : dice.nextDouble(0.3, 5),
              rate,
              dice.nextDouble(1, 4),
              dice.nextDouble(2)));
      at += dice.chance(0.6) ? dice.nextDouble(4) : dice.nextDouble(30, 55);
    }
    double seconds = sales.stream().mapToDouble(Sale::end).max().orElseThrow() + 2;
    double peak = quietRate + sales.stream().mapToDouble(Sale::rate).sum();
    Cluster cluster =
        Cluster.of(brokers, lanes, lanes + (int) (2.5 * peak / workerRate), workerRate)
            .withProducers((int) dice.scale(8, 128));
    if (limited) {
      long limit = 6_000 + Math.round(dice.nextDouble(5, 8) * peak / brokers);
      cluster = dice.nextBoolean() ? cluster.limitedTo(limit, 0) : cluster.limitedTo(0, limit);
    }
    // Too short to break 50 ms by themselves.
    List<Stall> stalls =
        Stream.generate(
                () ->
                    new Stall(
                        dice.pick(List.of(Victim.values())),
                        dice.nextDouble(seconds),
                        dice.nextDouble(0.02)))
            .limit(dice.nextInt(4))
            .toList();
    return new Load(cluster, quietRate, dice.nextDouble(), sales, stalls, List.of(), seconds);
  }
}
