package dev.braid.sim.scorecard;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.scorecard.Load.Sale;
import dev.braid.sim.scorecard.Load.Stall;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plays one {@link Load} on a simulated cluster with default settings, and checks every promise.
 */
final class Trial {
  private static final String TOPIC = "orders";
  private static final int QUIET_KEYS = 400;
  private static final int OPEN_ORDERS = 256;
  private static final double HOT_BASE_RATE = 10;
  private static final double WARM_UP_SECONDS = 5;
  private static final double SHORTEST_SALE_SECONDS = 0.1;

  private static final long STEP_NANOS = 100 * MILLISECOND;

  private enum KeyClass {
    HOT,
    LANE_MATE,
    LARGEST,
    OTHER
  }

  private record Trip(Sent sent, KeyClass keyClass, long at) {}

  private final World world;
  private final Load load;
  private final SimCluster cluster;
  private final List<LaneInfo> startingLanes;
  private final List<SimProducer> producers = new ArrayList<>();
  private final List<SimWorker> workers = new ArrayList<>();
  private final Map<String, KeyClass> classes = new HashMap<>();
  private final List<Trip> trips = new ArrayList<>();
  private final Map<MessageId, Long> handledAt = new HashMap<>();
  private long origin;
  private long originMillis;

  Trial(World world, Load load) {
    this.world = world;
    this.load = load;
    Load.Cluster layout = load.cluster();
    cluster = SimCluster.start(world, layout.brokers(), LogSettings.DEFAULT, Tuning.DEFAULT);
    world.runFor(5 * SECOND); // Each log's leadership moves to its preferred node.
    cluster.admin().createTopic(TOPIC, layout.lanes(), TopicSettings.DEFAULT);
    startingLanes = cluster.admin().openLanes(TOPIC);
    SimGroup group = cluster.group(TOPIC, "ledger");
    Load.Handler handler = layout.handler();
    for (int i = 0; i < layout.workers(); i++) {
      workers.add(
          cluster
              .worker(group, SimWorker.limits(handler.batch(), handler.concurrency()))
              .costingPerCall(nanos(handler.callMillis() / 1_000))
              .costing(nanos(handler.messageMillis() / 1_000))
              .observedBy(delivery -> handledAt.putIfAbsent(delivery.id(), world.now())));
    }
    for (int i = 0; i < layout.producers(); i++) {
      producers.add(cluster.producer(TOPIC));
    }
    for (SimNode node : cluster.nodes()) {
      node.machine().limitCpu(layout.brokerEventRate());
      if (layout.brokerPacketRate() > 0) {
        node.machine().narrow(layout.brokerPacketRate(), 1L << 30);
      }
    }
  }

  Score run() {
    origin = world.now() + nanos(WARM_UP_SECONDS);
    originMillis = world.wallMillis() + nanos(WARM_UP_SECONDS) / MILLISECOND;
    load.sales().forEach(this::offer);
    offerQuietKeys();
    load.stalls()
        .forEach(stall -> world.after(nanos(WARM_UP_SECONDS + stall.at()), () -> strike(stall)));
    load.slowdowns().forEach(it -> world.after(nanos(WARM_UP_SECONDS + it.at()), () -> slow(it)));
    world.runFor(nanos(WARM_UP_SECONDS + load.seconds()));
    List<Seal> seals = cluster.admin().view().seals();
    cluster.finish();
    return score(seals);
  }

  private void offer(Sale sale) {
    String key = keyOf(sale);
    if (classes.put(key, KeyClass.HOT) == null) {
      offer(HOT_BASE_RATE, _ -> HOT_BASE_RATE, () -> key);
    }
    offer(sale.rate(), sale::rateAt, () -> key);
  }

  private String keyOf(Sale sale) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> "hot" + i)
        .filter(key -> rangeOf(sale).overlaps(Range.ofKey(key)))
        .skip(sale.key())
        .findFirst()
        .orElseThrow();
  }

  private Range rangeOf(Sale sale) {
    return startingLanes.get(sale.lane()).range();
  }

  private void offerQuietKeys() {
    List<String> keys = IntStream.range(0, QUIET_KEYS).mapToObj(i -> "merchant" + i).toList();
    for (String key : keys) {
      boolean shares =
          load.sales().stream().anyMatch(sale -> rangeOf(sale).overlaps(Range.ofKey(key)));
      classes.put(key, shares ? KeyClass.LANE_MATE : KeyClass.OTHER);
    }
    double[] cumulative =
        IntStream.rangeClosed(1, QUIET_KEYS)
            .mapToDouble(rank -> StrictMath.pow(rank, -load.skew()))
            .toArray();
    for (int i = 1; i < QUIET_KEYS; i++) {
      cumulative[i] += cumulative[i - 1];
    }
    double largestRate = load.quietRate() / cumulative[QUIET_KEYS - 1];
    if (largestRate > load.cluster().handler().messagesPerSecond() / 2) {
      classes.put(keys.getFirst(), KeyClass.LARGEST);
    }
    Dice dice = world.dice().fork();
    offer(
        load.quietRate(),
        _ -> load.quietRate(),
        () -> {
          int found = Arrays.binarySearch(cumulative, dice.nextDouble(cumulative[QUIET_KEYS - 1]));
          return keys.get(found < 0 ? -found - 1 : found);
        });
  }

  /** Poisson arrivals at a changing rate, by thinning those at the highest rate. */
  private void offer(double highestRate, DoubleUnaryOperator rateAt, Supplier<String> keys) {
    Dice dice = world.dice().fork();
    new Runnable() {
      @Override
      public void run() {
        double next = seconds(world.now() - origin);
        do {
          next -= StrictMath.log(1 - dice.nextDouble()) / highestRate;
        } while (next < load.seconds() && !dice.chance(rateAt.applyAsDouble(next) / highestRate));
        if (next < load.seconds()) {
          world.after(
              Math.max(0, origin + nanos(next) - world.now()),
              () -> {
                send(
                    keys.get(),
                    trips.size() / 4 + dice.nextInt(OPEN_ORDERS + (int) highestRate / 4));
                run();
              });
        }
      }
    }.run();
  }

  private void send(String key, int order) {
    Sent sent = producers.get(order % producers.size()).send(key, "order" + order);
    trips.add(new Trip(sent, classes.get(key), world.now()));
  }

  private void strike(Stall stall) {
    long nanos = nanos(stall.seconds());
    int log = startingLanes.getFirst().log();
    switch (stall.victim()) {
      case BROKER ->
          cluster.nodes().stream()
              .filter(node -> node.leads(log))
              .forEach(node -> pause(node.machine(), nanos));
      case EVERY_DISK -> cluster.nodes().forEach(node -> node.machine().disk().stall(nanos));
      case EVERY_PRODUCER -> producers.forEach(producer -> pause(producer.machine(), nanos));
      case EVERY_WORKER -> workers.forEach(worker -> pause(worker.machine(), nanos));
    }
  }

  private void slow(Load.Slowdown slowdown) {
    Machine machine = cluster.leaderOf(startingLanes.getFirst().log()).machine();
    machine.limitCpu(slowdown.eventRate());
    if (slowdown.packetRate() > 0) {
      machine.narrow(slowdown.packetRate(), 1L << 30);
    }
  }

  private void pause(Machine machine, long nanos) {
    machine.pause();
    world.after(nanos, machine::resume);
  }

  private Score score(List<Seal> seals) {
    List<Trip> timed = trips.stream().filter(trip -> trip.at() >= origin).toList();
    ToLongFunction<Trip> toAck =
        trip -> trip.sent().isSaved() ? trip.sent().waitNanos() : Long.MAX_VALUE;
    ToLongFunction<Trip> toDelivery =
        trip -> handledAt.getOrDefault(trip.sent().id(), Long.MAX_VALUE) - trip.at();
    Map<Long, Double> p99BySecond = new HashMap<>();
    timed.stream()
        .filter(trip -> trip.keyClass() != KeyClass.HOT)
        .collect(Collectors.groupingBy(trip -> List.of(trip.keyClass(), secondOf(trip))))
        .values()
        .forEach(
            second ->
                p99BySecond.merge(
                    secondOf(second.getFirst()),
                    Math.max(quantile(second, toAck, 0.99), quantile(second, toDelivery, 0.99)),
                    Math::max));
    return new Score(
        load.sales().stream()
            .mapToDouble(sale -> timeToSplit(sale, seals))
            .filter(Double::isFinite)
            .max()
            .orElse(Double.NaN),
        Collections.max(p99BySecond.values()),
        (int) p99BySecond.values().stream().filter(p99 -> p99 >= Score.QUIET_MILLIS).count(),
        quantile(timed.stream().filter(this::isOfASale).toList(), toDelivery, 0.5),
        quantile(timed.stream().filter(this::isLateInASale).toList(), toDelivery, 0.99),
        busyPercent(),
        seals.size(),
        seals.stream().mapToInt(seal -> seal.children().size() - seal.parents().size()).sum(),
        (int) seals.stream().filter(this::isNeedless).count(),
        quantile(timed, toAck, 1));
  }

  private double busyPercent() {
    double capacity = load.cluster().workers() * load.cluster().handler().messagesPerSecond();
    Map<Long, Long> sent = countByStep(trips.stream().map(Trip::at));
    Map<Long, Long> handled = countByStep(handledAt.values().stream());
    long backlog = 0;
    LongSummaryStatistics behind = new LongSummaryStatistics();
    for (long step = 0; step <= world.now() / STEP_NANOS; step++) {
      long done = handled.getOrDefault(step, 0L);
      backlog += sent.getOrDefault(step, 0L) - done;
      if (backlog > capacity / 4) {
        behind.accept(done);
      }
    }
    return 100 * behind.getSum() / (capacity * seconds(behind.getCount() * STEP_NANOS));
  }

  private static Map<Long, Long> countByStep(Stream<Long> times) {
    return times.collect(Collectors.groupingBy(at -> at / STEP_NANOS, Collectors.counting()));
  }

  private long secondOf(Trip trip) {
    return (trip.at() - origin) / SECOND;
  }

  private boolean isOfASale(Trip trip) {
    double at = seconds(trip.at() - origin);
    return trip.keyClass() == KeyClass.HOT
        && load.sales().stream().anyMatch(sale -> sale.rateAt(at) > 0);
  }

  /** In the last second at the peak, by when the sale's own key should have recovered. */
  private boolean isLateInASale(Trip trip) {
    double at = seconds(trip.at() - origin);
    return trip.keyClass() == KeyClass.HOT
        && load.sales().stream()
            .map(sale -> sale.end() - sale.decay() - at)
            .anyMatch(left -> left > 0 && left < 1);
  }

  private double timeToSplit(Sale sale, List<Seal> seals) {
    Range key = Range.ofKey(keyOf(sale));
    return seals.stream()
        .filter(seal -> seal.kind() == Seal.Kind.SPLIT && touches(seal, key))
        .mapToDouble(seal -> seal.timeMillis() - originMillis - 1_000 * sale.at())
        .filter(millis -> millis >= 0 && millis < 1_000 * (sale.end() - sale.at()))
        .min()
        .orElse(Double.NaN);
  }

  private boolean isNeedless(Seal seal) {
    return load.slowdowns().isEmpty()
        && load.sales().stream()
            .noneMatch(
                sale ->
                    sale.end() - sale.at() >= SHORTEST_SALE_SECONDS
                        && touches(seal, rangeOf(sale)));
  }

  private static boolean touches(Seal seal, Range range) {
    return seal.children().stream().anyMatch(child -> child.range().overlaps(range));
  }

  private static double quantile(List<Trip> trips, ToLongFunction<Trip> nanos, double share) {
    long[] sorted = trips.stream().mapToLong(nanos).sorted().toArray();
    return sorted.length == 0
        ? Double.NaN
        : (double) sorted[(int) Math.ceil(share * sorted.length) - 1] / MILLISECOND;
  }

  private static long nanos(double seconds) {
    return Math.round(seconds * SECOND);
  }

  private static double seconds(long nanos) {
    return (double) nanos / SECOND;
  }
}
