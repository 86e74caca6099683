package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A cluster with one topic and a few producers, for tests of how it behaves under a load. Slow
 * workers make lanes hot at rates that the simulator can afford. Computing is free here, so a delay
 * that these tests see is one of the design, and not of the machine.
 */
final class Shop {
  static final String TOPIC = "orders";

  /** Promise 6. */
  static final double QUIET_MILLIS = 50;

  final SimCluster cluster;
  final World world;
  final SimAdmin admin;
  final List<SimProducer> producers = new ArrayList<>();
  final List<LaneInfo> startingLanes;
  private final List<Traffic> traffics = new ArrayList<>();

  Shop(int nodes, int lanes) {
    this(nodes, lanes, TopicSettings.DEFAULT);
  }

  Shop(int nodes, int lanes, TopicSettings settings) {
    this(nodes, lanes, settings, LogSettings.DEFAULT, Tuning.DEFAULT);
  }

  Shop(int nodes, int lanes, TopicSettings settings, LogSettings log, Tuning tuning) {
    this(World.scripted(), nodes, lanes, settings, log, tuning);
  }

  Shop(long seed, int nodes, int lanes, TopicSettings settings, LogSettings log, Tuning tuning) {
    this(World.scripted(seed), nodes, lanes, settings, log, tuning);
  }

  private Shop(
      World world, int nodes, int lanes, TopicSettings settings, LogSettings log, Tuning tuning) {
    this(world, SimCluster.start(world, nodes, log, tuning), lanes, settings);
  }

  Shop(World world, SimCluster cluster, int lanes, TopicSettings settings) {
    this.world = world;
    this.cluster = cluster;
    admin = cluster.admin();
    run(5); // Each log's lead settles where it is wanted.
    admin.createTopic(TOPIC, lanes, settings);
    startingLanes = openLanes();
    for (int i = 0; i < 4; i++) {
      producers.add(cluster.producer(TOPIC));
    }
  }

  /** With lanes that split and merge only by hand. */
  static Shop byHand(int nodes, int lanes) {
    return new Shop(nodes, lanes, TopicSettings.DEFAULT.withSplitting(false));
  }

  /** The usual tuning, but for how long lanes must be quiet. */
  static Tuning mergingAfter(int seconds) {
    Tuning usual = Tuning.DEFAULT;
    return new Tuning(
        usual.logsPerNode(),
        usual.commitPaceNanos(),
        usual.laneMessagesPerSecond(),
        usual.laneBytesPerSecond(),
        1_000L * seconds,
        usual.producerWindowMillis(),
        usual.replaceAfterMillis(),
        usual.diskReserveBytes());
  }

  Crew crew(String name, GroupSettings settings) {
    return new Crew(cluster, cluster.group(TOPIC, name, settings));
  }

  Crew ledger(int workers, long costNanos) {
    return crew("ledger", GroupSettings.DEFAULT).hire(workers, costNanos);
  }

  Traffic traffic(Supplier<String> keys) {
    traffics.add(new Traffic(world, producers, keys));
    return traffics.getLast();
  }

  Traffic merchant(String key) {
    return traffic(() -> key);
  }

  Traffic merchants(List<String> keys) {
    return traffic(() -> world.dice().pick(keys));
  }

  /** Two hundred merchants, equally busy. */
  Traffic everyone() {
    return merchants(keysIn(Range.ALL, 200));
  }

  /** Twenty merchants that share the key's starting lane. */
  Traffic matesOf(String key) {
    return merchants(keysIn(startingLaneOf(key).range(), 20));
  }

  static List<String> keysIn(Range range, int count) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> "merchant" + i)
        .filter(key -> range.overlaps(Range.ofKey(key)))
        .limit(count)
        .toList();
  }

  void run(double seconds) {
    world.runFor(Math.round(seconds * SECOND));
  }

  LaneInfo startingLaneOf(String key) {
    return overlapping(startingLanes, key).getFirst();
  }

  List<LaneInfo> openLanes() {
    return admin.openLanes(TOPIC);
  }

  List<LaneInfo> lanesOf(String key) {
    return overlapping(openLanes(), key);
  }

  private static List<LaneInfo> overlapping(List<LaneInfo> lanes, String key) {
    return lanes.stream().filter(lane -> lane.range().overlaps(Range.ofKey(key))).toList();
  }

  boolean hasItsStartingRanges() {
    return openLanes().stream()
        .map(LaneInfo::range)
        .toList()
        .equals(startingLanes.stream().map(LaneInfo::range).toList());
  }

  List<Seal> seals() {
    return admin.view().seals();
  }

  List<Seal> seals(Seal.Kind kind) {
    return seals().stream().filter(seal -> seal.kind() == kind).toList();
  }

  /** What the lane's leader says of the topic's first group. */
  NodeReport.OfCursor cursorOf(LaneInfo lane) {
    return cluster.leaderOf(lane.log()).broker().report().lanes().stream()
        .filter(it -> it.lane() == lane.id())
        .findFirst()
        .orElseThrow()
        .cursors()
        .getFirst();
  }

  long marks(String name) {
    return cluster.marks().getOrDefault(name, 0L);
  }

  /** Stops all traffic, checks every promise, and that no send failed. */
  void close() {
    traffics.forEach(Traffic::stop);
    cluster.finish();
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
  }
}
