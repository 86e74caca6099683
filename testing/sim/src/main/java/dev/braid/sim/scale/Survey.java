package dev.braid.sim.scale;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes a cluster in three zones through its life, and measures each step. It has Tallyway's lanes
 * for each broker, but only one producer, and at most one worker. Times are simulated, but for CPU.
 */
public final class Survey {
  private static final String TOPIC = "payments";
  private static final int ZONES = 3;
  private static final int SENDS_PER_PRODUCER = 75;

  /** What an idle controller sends repeats this often. */
  private static final long IDLE_CYCLE = 2 * SECOND;

  private final World world = new World(1);
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private final List<SimProducer> producers = new ArrayList<>();
  private final Map<String, Long> bytes = new LinkedHashMap<>();
  private final Traffic traffic;
  private final int size;
  private final int workers;
  private final SimCluster cluster;
  private final Gauge controller;
  private final Gauge broker;
  private Gauge worker;
  private SimGroup group;
  private long began;

  private Survey(int size, int workers) {
    this.workers = workers;
    this.size = size;
    this.cluster = SimCluster.launch(world, size, ZONES, Tuning.DEFAULT);
    this.traffic =
        new Traffic(cluster.nodes().stream().map(SimNode::machine).collect(Collectors.toSet()));
    world.network().tap(traffic);
    cluster.await("a controller leads", () -> founders().anyMatch(Survey::leadsController));
    SimNode leader = founders().filter(Survey::leadsController).findAny().orElseThrow();
    this.controller = new Gauge(world, leader.machine());
    // It is the last in the controller's zone, which will survive.
    int last = size - (size - leader.id()) % ZONES;
    this.broker = new Gauge(world, cluster.nodes().get(last - 1).machine());
  }

  /**
   * Both are by name, in order.
   *
   * @param bytes what all machines together sent in each step, by kind of frame
   */
  public record Findings(Map<String, Double> figures, Map<String, Long> bytes) {}

  public static Findings of(int size, int workers) {
    Survey survey = new Survey(size, workers);
    survey.figures.put("brokers", (double) size);
    survey.step("forming", survey::form);
    survey.step("creating", survey::createLanes);
    survey.step("a first map", survey::fetchMap);
    survey.step("producers start and send", survey::sendAtRandom);
    survey.step("a split", survey::split);
    survey.step("workers join", survey::joinWorkers);
    survey.step("idle", survey::idle);
    survey.step("a zone is lost", survey::loseZone);
    survey.step("its replicas are replaced", survey::replaceZone);
    return new Findings(survey.figures, survey.bytes);
  }

  private void step(String name, Runnable action) {
    action.run();
    traffic.take().forEach((kind, sum) -> bytes.put(name + ": " + kind, sum));
  }

  private Stream<SimNode> founders() {
    return cluster.nodes().stream().limit(ZONES);
  }

  private static boolean leadsController(SimNode node) {
    return node.leads(Ids.CONTROLLER_LOG);
  }

  private void form() {
    await("forming", () -> cluster.nodes().stream().allMatch(SimNode::isReady));
    note("forming: the controller's longest task, ms", controller.longestTaskNanos / 1e6);
    note("forming: the controller sends, KB", controller.sentBytes / 1e3);
    note("forming: a broker's CPU, ms", broker.cpuNanos / 1e6);
    world.runFor(4 * SECOND);
    note("a broker's connections to peers, idle", broker.machine.connections());
  }

  private void createLanes() {
    begin();
    cluster.admin().createTopic(TOPIC, size * 20 / 3, TopicSettings.DEFAULT);
    await(
        "creating 20 lanes for every 3 brokers",
        () -> cluster.nodes().stream().noneMatch(node -> node.broker().report().lanes().isEmpty()));
    note("creating: the controller's longest task, ms", controller.longestTaskNanos / 1e6);
    note("creating: the controller sends, KB", controller.sentBytes / 1e3);
    Runtime runtime = Runtime.getRuntime();
    runtime.gc();
    note("heap for each broker, KB", (runtime.totalMemory() - runtime.freeMemory()) / 1e3 / size);
  }

  private void fetchMap() {
    begin();
    SimProducer first = cluster.startProducer(TOPIC, ProducerOptions.DEFAULT);
    Gauge gauge = new Gauge(world, first.machine());
    await("a first map", first::isReady);
    note("a first map, KB", gauge.receivedBytes / 1e3);
  }

  private void sendAtRandom() {
    while (producers.size() < size) {
      producers.add(cluster.startProducer(TOPIC, ProducerOptions.DEFAULT));
    }
    cluster.await("all have maps", () -> producers.stream().allMatch(SimProducer::isReady));
    Set<Machine> peers = new HashSet<>();
    Set<Machine> clients = Set.copyOf(cluster.clients());
    world
        .network()
        .tap(
            frame -> {
              if (frame.from() == broker.machine && !clients.contains(frame.to())) {
                peers.add(frame.to());
              }
              return 0;
            });
    for (int i = 0; i < SENDS_PER_PRODUCER; i++) {
      sendOneEach();
      world.runFor(SECOND / SENDS_PER_PRODUCER);
    }
    note("a producer's connections", producers.getFirst().core().connections());
    note("peers that a broker sends to, after 75 sends a producer", peers.size());
  }

  private List<Sent> sendOneEach() {
    return producers.stream()
        .map(producer -> producer.send("merchant-" + world.dice().nextInt(200 * size), "order"))
        .toList();
  }

  private void split() {
    LaneInfo lane = cluster.admin().openLanes(TOPIC).getFirst();
    world.runFor(2 * IDLE_CYCLE); // The controller is still passing on news of the last sends.
    begin();
    world.runFor(IDLE_CYCLE);
    long usual = controller.sentBytes;
    begin();
    cluster.admin().call(new Operation.SplitLane(lane.id(), 8), Result.Done.class);
    note("a split in 8, ms", (world.now() - began) / 1e6);
    world.runFor(began + IDLE_CYCLE - world.now());
    note("a split: the controller sends, KB", (controller.sentBytes - usual) / 1e3);
  }

  private void joinWorkers() {
    group = cluster.group(TOPIC, "ledger");
    begin();
    worker = new Gauge(world, cluster.worker(group).machine());
    for (int i = 1; i < workers; i++) {
      cluster.worker(group);
      world.runFor(MILLISECOND / 50); // A million handshakes in one instant would pass for a loop.
    }
    await("a new group has read every lane", group::hasCaughtUp);
    world.runFor(began + 5 * SECOND - world.now());
    long early = moves();
    note("slices moved in its first 5 s, for each 100 lanes", early * 15.0 / size);
    world.runFor(3 * SECOND);
    note("and in the next 3 s", (moves() - early) * 15.0 / size);
  }

  private long moves() {
    return cluster.marks().getOrDefault("group.moved", 0L);
  }

  private void idle() {
    begin();
    world.runFor(2 * SECOND);
    note("idle: the controller's CPU, ms a second", controller.cpuNanos / 2e6);
    note("idle: the controller sends, KB a second", controller.sentBytes / 2e3);
    note("idle: a broker's CPU, ms a second", broker.cpuNanos / 2e6);
    note("idle: a broker receives, KB a second", broker.receivedBytes / 2e3);
  }

  /** By a loss of power, of which nobody is told. */
  private void loseZone() {
    int lost = lostZone();
    cluster.nodes().stream()
        .filter(node -> node.id() % ZONES == lost)
        .forEach(node -> node.machine().losePower());
    begin();
    List<Sent> sends = sendOneEach();
    await("a zone is lost: every write is saved", () -> sends.stream().allMatch(Sent::isSaved));
    await("every write is delivered", group::hasCaughtUp);
    note("meanwhile a worker receives, KB", worker.receivedBytes / 1e3);
  }

  private int lostZone() {
    return (cluster.nodeOn(controller.machine).id() + 1) % ZONES;
  }

  private void replaceZone() {
    int lost = lostZone();
    // The clients' statuses are most of what there is to simulate.
    cluster.clients().stream().skip(1).forEach(Machine::losePower);
    await(
        "every log has three replicas again",
        () ->
            cluster.nodeOn(broker.machine).broker().view().logs().stream()
                .allMatch(log -> isClearOf(lost, log)));
    note("meanwhile the controller's longest task, ms", controller.longestTaskNanos / 1e6);
    note("meanwhile the controller sends, KB", controller.sentBytes / 1e3);
    note("meanwhile a broker's CPU, ms", broker.cpuNanos / 1e6);
  }

  private static boolean isClearOf(int zone, LogInfo log) {
    return log.isSettled() && log.voters().stream().noneMatch(it -> it.node() % ZONES == zone);
  }

  private void begin() {
    began = world.now();
    controller.reset();
    broker.reset();
    if (worker != null) {
      worker.reset();
    }
  }

  private void await(String what, BooleanSupplier condition) {
    cluster.await(Promise.RECOVERS, condition, () -> "waited in vain for: " + what);
    note(what + ", ms", (double) (world.now() - began) / MILLISECOND);
  }

  private void note(String name, double value) {
    figures.put(name, value);
    System.err.printf("%d brokers: %s: %.1f%n", size, name, value);
  }
}
