package dev.braid.sim.soak;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Promise;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Three nodes live through many short days. Each has sales, new producers, a new worker and a
 * fault. One topic is kept for three days and another for seconds, and a group that nobody runs
 * holds the first until its limit. Every promise is checked as in any other simulation.
 *
 * <p>The first node, one producer and one worker are never restarted, so that no leak is hidden. A
 * leak in a leader's state shows only in a calm soak, where a term lasts to the end.
 */
public final class Soak {
  private static final int RETENTION_DAYS = 3;

  /** With fewer days, means are too noisy; with fewer sales, bounded caches are still filling. */
  static final int LEAST_DAYS = 20 * RETENTION_DAYS;

  static final int LEAST_SALES = 360;

  private static final String ORDERS = "orders";
  private static final String CLICKS = "clicks";
  private static final String FORGOTTEN = "forgotten";
  private static final int PRODUCERS = 2;
  private static final int WORKERS = 2;
  private static final int MERCHANTS = 1_000;
  private static final int SALE_MESSAGES = 100;
  private static final long SALE_GAP_NANOS = 4 * SECOND;
  private static final long FAULT_NANOS = 8 * SECOND;

  /** Small limits, so that a few messages fill segments and split lanes. */
  private static final LogSettings LOG =
      new LogSettings(256 << 10, 512, 64 << 10, 100 << 20, 1 << 20, false);

  private static final Tuning TUNING =
      new Tuning(1, 4 * MILLISECOND, 200, 1 << 20, 500, 5_000, 30_000, 1 << 20);

  private final World world;
  private final Dice dice;
  private final int salesPerDay;
  private final boolean calm;
  private final Consumer<String> out;
  private final SimCluster cluster;
  private final SimGroup ledger;
  private final SimProducer clicks;
  private final SimProducer oldProducer;
  private final SimWorker oldWorker;
  private final ArrayDeque<SimProducer> producers = new ArrayDeque<>();
  private final ArrayDeque<SimWorker> workers = new ArrayDeque<>();
  private int sales;
  private int overtaken;

  public Soak(World world, int salesPerDay, boolean calm, Consumer<String> out) {
    this.world = world;
    this.dice = world.dice().fork();
    this.salesPerDay = salesPerDay;
    this.calm = calm;
    this.out = out;
    this.cluster = SimCluster.startForLong(world, 3, LOG, TUNING);
    Duration retention =
        Duration.ofNanos(RETENTION_DAYS * (salesPerDay * SALE_GAP_NANOS + FAULT_NANOS));
    cluster.admin().createTopic(ORDERS, 3, TopicSettings.DEFAULT.withRetention(retention));
    cluster
        .admin()
        .createTopic(CLICKS, 3, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(2)));
    order(new Operation.EnsureGroup(ORDERS, FORGOTTEN, GroupSettings.DEFAULT));
    order(new Operation.LimitGroup(ORDERS, FORGOTTEN, retention.toMillis() * 3 / 2));
    this.ledger = cluster.group(ORDERS, "ledger");
    this.clicks = cluster.producer(CLICKS);
    this.oldProducer = cluster.producer(ORDERS);
    this.oldWorker = cluster.worker(ledger);
    Stream.generate(() -> cluster.producer(ORDERS)).limit(PRODUCERS).forEach(producers::add);
    Stream.generate(() -> cluster.worker(ledger)).limit(WORKERS).forEach(workers::add);
  }

  /** Returns how often each rare branch was reached. */
  public Map<String, Long> run(int days) {
    List<Map<Measure, Long>> periods = new ArrayList<>();
    out.accept("%6s%8s%s".formatted("day", "sales", Measure.heading()));
    for (int day = 1; day <= days; day++) {
      liveOneDay();
      if (day % RETENTION_DAYS == 0) {
        periods.add(measure());
        out.accept("%6d%8d%s".formatted(day, sales, Measure.row(periods.getLast())));
      }
    }
    cluster.finish();
    Map<String, Long> marks = cluster.marks();
    out.accept(
        "%d messages, %d splits, %d merges; the forgotten group was overtaken %d times"
            .formatted(
                cluster.history().sends().size(),
                marks.get("seal.split"),
                marks.get("seal.merge"),
                overtaken));
    List<String> growth =
        Stream.of(Measure.values()).flatMap(it -> it.growthIn(periods).stream()).toList();
    Promise.BOUNDED.require(growth.isEmpty(), growth::toString);
    return marks;
  }

  private void liveOneDay() {
    long dayNanos = salesPerDay * SALE_GAP_NANOS + FAULT_NANOS;
    world.repeatUntil(world.now() + dayNanos, 100 * MILLISECOND, dice, this::trickle);
    if (!calm) {
      world.after(dice.between(0, dayNanos - FAULT_NANOS), this::strike);
    }
    for (int i = 0; i < salesPerDay; i++) {
      holdSale();
    }
    world.runFor(FAULT_NANOS);
    cluster.awaitWhole();
    workers.remove().leave();
    workers.add(cluster.worker(ledger));
    if (cluster.admin().view().groups().stream().anyMatch(GroupInfo::isOvertaken)) {
      overtaken++;
      order(new Operation.SeekGroup(ORDERS, FORGOTTEN, GroupSettings.END));
    }
  }

  private void trickle() {
    send("merchant" + dice.nextInt(MERCHANTS));
    clicks.send("visitor" + dice.nextInt(MERCHANTS), "", 500);
  }

  private void holdSale() {
    long end = world.now() + SALE_GAP_NANOS;
    SimProducer leaving = producers.remove();
    producers.add(cluster.producer(ORDERS));
    String hot = "merchant" + dice.nextInt(MERCHANTS);
    for (int i = 0; i < SALE_MESSAGES; i++) {
      send(hot);
      world.runFor(2 * MILLISECOND);
    }
    sales++;
    world.runFor(Math.max(0, end - world.now()));
    leaving.crash();
  }

  private void send(String merchant) {
    SimProducer producer = dice.nextBoolean() ? oldProducer : dice.pick(List.copyOf(producers));
    producer.send(merchant, "order" + dice.nextInt(100));
  }

  /** One fault, which heals by itself within {@link #FAULT_NANOS}. */
  private void strike() {
    SimNode node = dice.pick(cluster.nodes());
    Machine machine = node.machine();
    Runnable heal = node::start;
    switch (dice.nextInt(node == cluster.nodes().getFirst() ? 3 : 6)) {
      case 0 -> {
        world.network().isolate(machine);
        heal = () -> world.network().heal();
      }
      case 1 -> {
        machine.pause();
        heal = machine::resume;
      }
      case 2 -> {
        machine.skewWallClock(Duration.ofDays(dice.between(-30, 30)).toMillis());
        heal = () -> machine.skewWallClock(0);
      }
      case 3 -> machine.kill();
      case 4 -> machine.losePower();
      default -> {
        machine.kill();
        machine.disk().wipe();
      }
    }
    world.after(dice.between(SECOND, FAULT_NANOS / 2), heal);
  }

  private Map<Measure, Long> measure() {
    Map<Measure, Long> figures = new EnumMap<>(Measure.class);
    for (SimNode node : cluster.nodes()) {
      Footprint.of(node).forEach((measure, figure) -> figures.merge(measure, figure, Math::max));
    }
    figures.put(
        Measure.CLIENT_KB,
        (Heap.bytesHeldBy(oldProducer.core()) + Heap.bytesHeldBy(oldWorker.core())) / 1_000);
    restart(cluster.nodes().getLast(), figures);
    return figures;
  }

  /** Computing is free here, so what a restart reads says more than how long it takes. */
  private void restart(SimNode node, Map<Measure, Long> figures) {
    long start = world.now();
    long read = node.machine().disk().bytesRead();
    node.machine().kill();
    node.start();
    cluster.await("the restarted node has rejoined its logs", () -> hasRejoined(node));
    figures.put(Measure.RESTART_MS, (world.now() - start) / MILLISECOND);
    figures.put(Measure.RESTART_KB, (node.machine().disk().bytesRead() - read) / 1_000);
    cluster.awaitWhole();
  }

  private static boolean hasRejoined(SimNode node) {
    List<NodeReport.OfReplica> replicas = node.broker().report().replicas();
    return !replicas.isEmpty()
        && replicas.stream()
            .allMatch(
                it -> it.role() == NodeReport.Role.FOLLOWER || it.role() == NodeReport.Role.LEADER);
  }

  private void order(Operation operation) {
    cluster.admin().call(operation, Result.Done.class);
  }
}
