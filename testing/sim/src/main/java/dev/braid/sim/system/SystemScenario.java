package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogMessage;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.RetentionHistory;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.Copies;
import dev.braid.sim.cluster.OtherCluster;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.fault.Fault;
import dev.braid.sim.fault.FaultPlan;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.fault.Target;
import dev.braid.sim.raft.LogScenario;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The whole system: sales come and go while faults strike, workers churn and an operator gives
 * commands. Safety is checked throughout. Then the faults heal, and everything must recover. Limits
 * are shrunk, so that a few thousand messages reach what would take millions.
 */
public final class SystemScenario implements Target {
  private static final int MOST_DESTROYED = 2;

  /** The cluster's format: the newest, an earlier one, or that one until it is raised. */
  private enum Formats {
    NEWEST,
    EARLIER,
    RAISED
  }

  private final World world;
  private final Formats formats;
  private final Dice dice;
  private final Tuning tuning;
  private final FaultPlan plan;
  private final boolean smallDisks;
  private final SimCluster cluster;
  private final Nemesis nemesis;
  private final Restarts restarts;
  private final Bonds bonds;
  private boolean founded;
  private boolean raised;
  private boolean hasSpareNode;

  private SystemScenario(World world) {
    this.world = world;
    this.dice = world.dice().fork();
    this.plan = FaultPlan.draw(dice);
    this.smallDisks = !isTimed() && !plan.mix().contains(Fault.FULL_DISK) && dice.chance(0.15);
    this.tuning = drawTuning();
    this.formats = dice.pick(List.of(Formats.values()));
    int size = dice.pick(List.of(1, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6));
    int zones = dice.pick(List.of(1, 1, 3));
    LogSettings log = drawLogSettings().compressingAfter(1L << Math.floorMod(world.seed(), 13));
    world.say(size + " nodes in " + zones + " zones, " + tuning + ", " + log + ", " + formats);
    this.cluster = SimCluster.found(world, size, zones, log, tuning, firstFormat());
    // Most seeds' segments are compressed, and the others' values fill their disks.
    cluster.history().setNoise(world.seed() % 5 == 0 ? 1 : 0);
    this.nemesis = new Nemesis(world, this, plan);
    this.restarts = new Restarts(cluster, nemesis);
    this.bonds = new Bonds(cluster, nemesis, restarts);
  }

  public static Map<String, Long> play(World world) {
    return new SystemScenario(world).play();
  }

  /** The seeds take the earlier formats in turn. */
  private int firstFormat() {
    return formats == Formats.NEWEST
        ? Format.CURRENT
        : Format.FIRST_ROLLING + Math.floorMod(world.seed(), Format.CURRENT - Format.FIRST_ROLLING);
  }

  /** Whether faults come one at a time, so that no write may fail. */
  private boolean isTimed() {
    return plan.style() == FaultPlan.Style.SINGLE;
  }

  /** A late answer to a repair matters if segments are merged meanwhile, which takes small ones. */
  private LogSettings drawLogSettings() {
    LogSettings any = LogScenario.settings(dice);
    return plan.mix().contains(Fault.LATE_REPAIR) && dice.nextBoolean()
        ? new LogSettings(
            256 << 10,
            (int) dice.scale(16, 48),
            any.cacheBytes(),
            any.copyBytesPerSecond(),
            any.scrubBytesPerSecond(),
            any.trustDisk())
        : any;
  }

  private Tuning drawTuning() {
    // A send that outlives the producer window fails as "unknown", so a timed one needs 5 s of it.
    long leastWindowMillis = isTimed() ? 12_000 : 2_000;
    return new Tuning(
        dice.chance(0.15) ? 2 : 1,
        dice.scale(MILLISECOND, 20 * MILLISECOND),
        dice.scale(200, 2_000),
        dice.scale(100 << 10, 4 << 20),
        dice.scale(200, 2_000),
        dice.scale(leastWindowMillis, 60_000),
        dice.scale(1_000, 10_000),
        smallDisks ? Clicks.RESERVE_BYTES : dice.scale(1 << 10, 256 << 10));
  }

  private Map<String, Long> play() {
    found();
    if (!founded) {
      return Map.of(KnownStops.MARK + KnownStops.LOST_AT_FOUNDING, 1L); // Nothing has been sent.
    }
    Commands commands = new Commands(cluster, nemesis, dice.fork());
    Orders orders = new Orders(cluster, commands, dice.fork());
    Workers workers = new Workers(cluster, dice.fork());
    LateGroup audit = new LateGroup(cluster, commands, orders, workers, dice.fork());
    KnownStops stops = new KnownStops(cluster, restarts, bonds);
    Operator operator = new Operator(cluster, nemesis, stops, commands, orders, audit);
    operator.prepare();
    Optional<Billing> billing =
        dice.chance(0.3)
            ? Optional.of(new Billing(cluster, commands, workers, dice.fork()))
            : Optional.empty();
    Optional<Clicks> clicks =
        smallDisks ? Optional.of(new Clicks(cluster, dice.fork())) : Optional.empty();

    WriteProbes probes = new WriteProbes(cluster, nemesis, restarts, bonds, dice.fork());
    if (!smallDisks) { // A full cluster refuses writes.
      probes.sendFor(plan.spanNanos(), plan.stretch());
    }
    long end = startLoad(orders);
    clicks.ifPresent(it -> it.sendUntil(end, plan.stretch()));
    workers.churnUntil(end, plan.stretch());
    operator.workUntil(end, plan.stretch());
    billing.ifPresent(it -> it.failUntil(end, plan.stretch()));
    if (orders.isOneLane() || dice.chance(0.3)) {
      world.after(dice.between(0, plan.spanNanos() - 1), audit::begin);
    }
    if (formats == Formats.RAISED) {
      world.after(dice.between(0, plan.spanNanos() - 1), () -> raiseFormat(commands, end));
    }
    nemesis.runFor(plan.spanNanos());
    billing.ifPresent(Billing::heal);
    workers.settle();
    operator.refunds().settle();

    clicks.ifPresent(it -> it.freeSpace(commands));
    operator.settle();
    workers.settle();
    operator.refunds().settle();
    cluster.awaitWhole();
    workers.requireJoined();
    audit.settle();
    requireWritable();
    billing.ifPresent(Billing::releaseAll);
    operator.refunds().awaitHandled();
    cluster.await("every probe is judged", probes::isIdle);
    cluster.finish();
    audit.awaitHistory();
    if (orders.retention().keepsAll() && dice.chance(0.2)) {
      workers.replay();
      cluster.finish();
    }
    orders.awaitMerged();
    cluster.awaitWhole();
    requireRetained(List.of(orders.retention(), operator.refunds().retention()));
    new Copies(cluster).requireOnEveryVoter();
    Promise.COPIED.require(
        !cluster.marks().containsKey("node.replica_set_aside"),
        () -> "a folder was set aside, though no log has lost two disks");
    return marks(operator, probes);
  }

  /** A raise is refused while a node is down, which a destroyed one is for good. */
  private void raiseFormat(Commands commands, long until) {
    commands.send(
        new Operation.RaiseFormat(Format.CURRENT),
        result -> {
          raised = result instanceof Result.Done;
          if (!raised && world.now() < until) {
            raiseFormat(commands, until);
          }
        });
  }

  private void found() {
    if (!isTimed() && dice.chance(0.15)) {
      long nanos = Math.clamp(2 * plan.spanNanos(), 10 * SECOND, 40 * SECOND);
      nemesis.delayStarts(nanos);
      nemesis.runFor(nanos);
      cluster.await(
          "it is founded",
          () -> cluster.isWhole() || KnownStops.isLateFounderTakenForLost(cluster, nemesis));
      if (!cluster.isWhole()) {
        return;
      }
    }
    cluster.awaitWhole();
    founded = true;
  }

  /** Returns the time at which the load ends. */
  private long startLoad(Orders orders) {
    long end = world.now() + plan.spanNanos();
    Shoppers shoppers =
        new Shoppers(cluster, dice.fork(), tuning.laneMessagesPerSecond(), smallDisks);
    shoppers.shopUntil(end, plan.stretch());
    if (orders.isOneLane()) {
      shoppers.flood();
    }
    return end;
  }

  /** A replica that is repairing a file may fail a read, so this reads until nothing is missing. */
  private void requireRetained(List<RetentionHistory> topics) {
    Set<Sent> stored = new HashSet<>();
    Supplier<Optional<Sent>> missing =
        () -> topics.stream().flatMap(topic -> topic.firstMissing(stored).stream()).findFirst();
    cluster.await(
        Promise.RETAINED,
        () -> {
          stored.addAll(cluster.readAll());
          return missing.get().isEmpty();
        },
        () -> missing.get().orElseThrow() + " is no longer stored");
  }

  private Map<String, Long> marks(Operator operator, WriteProbes probes) {
    Map<String, Long> marks = cluster.marks();
    probes.marks().forEach(mark -> marks.put(mark, 1L));
    marks.put("formats " + (formats == Formats.RAISED && !raised ? Formats.EARLIER : formats), 1L);
    marks.put("style " + plan.style(), 1L);
    nemesis.used().forEach(fault -> marks.put("fault " + fault, 1L));
    operator.used().forEach(action -> marks.put("command " + action, 1L));
    operator.knownBugs().forEach(bug -> marks.put(KnownStops.MARK + bug, 1L));
    cluster.history().sends().forEach(sent -> marks.put("answer " + sent.answer(), 1L));
    cluster.lineage().seals().forEach(seal -> marks.put("seal " + seal.kind(), 1L));
    cluster.nodes().stream()
        .filter(SimNode::isDestroyed)
        .forEach(_ -> marks.put("node destroyed", 1L));
    return marks;
  }

  private void requireWritable() {
    SimProducer producer = cluster.producer(Orders.TOPIC);
    List<Sent> probes = IntStream.range(0, 20).mapToObj(i -> producer.send("m" + i, "")).toList();
    cluster.await("a new producer's sends are answered", () -> producer.pending() == 0);
    probes.forEach(sent -> Promise.RECOVERS.require(sent.isSaved(), sent::toString));
  }

  @Override
  public List<Machine> nodes() {
    return cluster.nodes().stream()
        .filter(node -> !node.isDestroyed())
        .map(SimNode::machine)
        .toList();
  }

  @Override
  public List<Machine> zoneOf(Machine node) {
    String zone = cluster.nodeOn(node).zone();
    return nodes().stream().filter(other -> cluster.nodeOn(other).zone().equals(zone)).toList();
  }

  @Override
  public boolean mayLose(Machine node) {
    return cluster.nodes().size() >= 3 && nodes().contains(node);
  }

  @Override
  public boolean hasFormed() {
    return founded;
  }

  /**
   * The operator adds one node if fewer than three are left. Until the cluster has formed, a node
   * only loses its disk: that its machine is needed is the open bug disk-lost-at-founding.
   */
  @Override
  public boolean destroy(Machine node) {
    boolean spare = nodes().size() >= 3 && cluster.nodes().size() - nodes().size() < MOST_DESTROYED;
    if (!spare || !founded) {
      return false;
    }
    cluster.updateSeeds();
    cluster.nodeOn(node).destroy();
    return true;
  }

  @Override
  public Optional<Machine> replace(Machine node) {
    if (!founded) {
      return Optional.empty();
    }
    cluster.updateSeeds();
    Machine twin = cluster.replace(cluster.nodeOn(node)).machine();
    cluster.updateSeeds();
    return Optional.of(twin);
  }

  @Override
  public Optional<Machine> addSpareNode() {
    if (hasSpareNode || !founded || cluster.nodes().size() < 3) {
      return Optional.empty();
    }
    hasSpareNode = true;
    return Optional.of(cluster.addUnlistedNode().machine());
  }

  @Override
  public Runnable foundAnotherClusterOn(Machine machine) {
    return new OtherCluster(cluster, machine)::stop;
  }

  @Override
  public boolean isClient(Machine machine) {
    return cluster.clients().contains(machine);
  }

  @Override
  public boolean listsSegments(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame) instanceof PeerMessage.OfLog it
          && it.message() instanceof LogMessage.Segments;
    } catch (MalformedException aGreeting) {
      return false;
    }
  }

  @Override
  public List<Machine> clients() {
    return cluster.clients().stream().filter(Machine::isUp).toList();
  }

  @Override
  public void start(Machine node) {
    if (founded) {
      cluster.nodeOn(node).start();
    } else {
      cluster.nodeOn(node).startAsFounder();
    }
  }

  @Override
  public void stop(Machine node) {
    cluster.nodeOn(node).stop();
  }

  @Override
  public boolean isWhole() {
    return cluster.isWhole();
  }
}
