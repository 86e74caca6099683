package dev.braid.sim.cluster;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.HeapBudget;
import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.client.core.Contact;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.OutputTopics;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Calls;
import dev.braid.sim.check.History;
import dev.braid.sim.check.Lineage;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Real brokers and clients in a simulated world, with every {@link Promise} checked as it runs. A
 * scripted test reads like this:
 *
 * <pre>
 * SimCluster cluster = SimCluster.start(3);
 * cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
 * cluster.worker(cluster.group("orders", "ledger"));
 * cluster.aim().atReply(Reply.Acks.class, saved -> true).drop();
 * Sent sent = cluster.producer("orders").send("merchant", "order");
 * cluster.finish();
 * </pre>
 *
 * Time passes only in {@link #await}, {@link #finish}, the world's own methods and the admin's.
 */
public final class SimCluster {
  public static final long PATIENCE_NANOS = 60 * SECOND;

  private static final int UNLISTED_ID = 99;
  private static final long POLL_NANOS = MILLISECOND;
  private static final long SLOWEST_POLL_NANOS = 50 * MILLISECOND;

  private final World world;
  private final int zones;
  private final LogSettings log;
  private final Tuning tuning;
  private final int foundingFormat;
  private final History history;
  private final Lineage lineage = new Lineage();
  private final List<Address> seeds = new ArrayList<>();
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<Machine> clients = new ArrayList<>();
  private final List<SimProducer> producers = new ArrayList<>();
  private final List<SimGroup> groups = new ArrayList<>();
  private final Set<String> outputTopics = new HashSet<>();
  private final List<Address> clientSeeds;
  private final SimAdmin admin;
  private final Health health = new Health(nodes);

  private SimCluster(World world, int size, int zones, LogSettings log, Tuning tuning, int format) {
    this.world = world;
    this.foundingFormat = format;
    world.network().countEventsBy(aim()::eventsIn);
    this.zones = zones;
    this.log = log;
    this.tuning = tuning;
    this.history = new History(world, size < 3 ? 1 : 2);
    List<Machine> founders = new ArrayList<>();
    for (int id = 1; id <= size; id++) {
      founders.add(world.machine("n" + id));
      seeds.add(founders.getLast().address());
    }
    founders.forEach(machine -> enrol(machine, size));
    this.clientSeeds = seeds;
    this.admin = new SimAdmin(world, client("admin"), seeds);
  }

  /** With the default settings, in {@link World#scripted()}. */
  public static SimCluster start(int nodes) {
    return start(nodes, LogSettings.DEFAULT, Tuning.DEFAULT);
  }

  public static SimCluster start(int nodes, LogSettings log, Tuning tuning) {
    return start(World.scripted(), nodes, log, tuning);
  }

  /** Returns once every log has formed. */
  public static SimCluster start(World world, int nodes, LogSettings log, Tuning tuning) {
    SimCluster cluster = found(world, nodes, 1, log, tuning);
    cluster.awaitWhole();
    return cluster;
  }

  /** Returns at once, so that faults can strike while the cluster forms. */
  public static SimCluster found(
      World world, int nodes, int zones, LogSettings log, Tuning tuning) {
    return found(world, nodes, zones, log, tuning, Format.CURRENT);
  }

  /** As if its nodes had been upgraded from a release of that format, which is yet to be raised. */
  public static SimCluster found(
      World world, int nodes, int zones, LogSettings log, Tuning tuning, int format) {
    SimCluster cluster = new SimCluster(world, nodes, zones, log, tuning, format);
    new Owners(world, cluster.nodes, cluster.lineage, Owners.WATCH_NANOS).watch();
    return cluster;
  }

  /** For a long run, in which lanes outlive many seconds: it looks at them only once in each. */
  public static SimCluster startForLong(World world, int nodes, LogSettings log, Tuning tuning) {
    SimCluster cluster = new SimCluster(world, nodes, 1, log, tuning, Format.CURRENT);
    new Owners(world, cluster.nodes, cluster.lineage, SECOND).watch();
    cluster.awaitWhole();
    return cluster;
  }

  /** For a cluster too large to watch: it returns at once, and promise 7 goes unchecked. */
  public static SimCluster launch(World world, int nodes, int zones, Tuning tuning) {
    return launch(world, nodes, zones, tuning, Format.CURRENT);
  }

  public static SimCluster launch(World world, int nodes, int zones, Tuning tuning, int format) {
    return new SimCluster(world, nodes, zones, LogSettings.DEFAULT, tuning, format);
  }

  public static SimCluster launch(World world, int nodes, LogSettings log, int format) {
    return new SimCluster(world, nodes, 1, log, Tuning.DEFAULT, format);
  }

  /** Starts one more node, which joins by itself. */
  public SimNode addNode() {
    return enrol(world.machine("n" + (nodes.size() + 1)), 0);
  }

  /**
   * Starts a node with the same ID on a new machine with an empty disk. It takes the other's place
   * in {@link #nodes}, and the other is left as it is, running or not.
   */
  public SimNode replace(SimNode node) {
    SimNode heir = startNode(node.id(), world.machine(node + "'"), 0);
    nodes.set(node.id() - 1, heir);
    return heir;
  }

  /** Undoes {@link #replace}. Both nodes are left as they are. */
  public void reinstate(SimNode node) {
    nodes.set(node.id() - 1, node);
  }

  private SimNode enrol(Machine machine, int formatNodes) {
    nodes.add(startNode(nodes.size() + 1, machine, formatNodes));
    return nodes.getLast();
  }

  private SimNode startNode(int id, Machine machine, int formatNodes) {
    NodeInfo self = new NodeInfo(id, machine.address(), "z" + id % zones, machine.toString());
    SimNode node =
        new SimNode(
            machine,
            new BrokerSettings(
                self, seeds, formatNodes, log, tuning, HeapBudget.DEFAULT, foundingFormat));
    machine.disk().onDurable(bytes -> history.onSynced(id, bytes));

    node.start();
    return node;
  }

  /** Starts a node that is left out of {@link #nodes}, so nothing waits for it to be ready. */
  public SimNode addUnlistedNode() {
    return startNode(UNLISTED_ID, world.machine("n" + UNLISTED_ID), 0);
  }

  /** Adds every node to the seeds of the clients, and of the nodes that start from now on. */
  public void updateSeeds() {
    nodes.stream()
        .filter(node -> !node.isDestroyed() && !seeds.contains(node.machine().address()))
        .forEach(node -> seeds.add(node.machine().address()));
  }

  void removeSeed(Address address) {
    seeds.remove(address);
  }

  public Machine client(String name) {
    clients.add(world.machine(name));
    return clients.getLast();
  }

  /** Returns once it has its map, so that it goes stale with the next seal. */
  public SimProducer producer(String topic) {
    SimProducer producer = startProducer(topic, ProducerOptions.DEFAULT);
    await("the producer has its map", producer::isReady);
    return producer;
  }

  /** An empty table, with no copy of its named producer running yet. */
  public SimOutbox outbox(String topic, String name) {
    return new SimOutbox(this, newContact(), topic, name);
  }

  /** Returns at once. Its clock is up to an hour off. */
  public SimProducer startProducer(String topic, ProducerOptions options) {
    return startProducer(topic, options, "");
  }

  /** The same. It proves its ID by the secret, unless that is empty. */
  public SimProducer startProducer(String topic, ProducerOptions options, String secret) {
    Machine machine = client("p" + clients.size());
    machine.skewWallClock(world.dice().between(-3_600_000L, 3_600_000L));
    Contact contact =
        secret.isEmpty() ? newContact() : newContact().withProof(new Request.Prove(secret));
    producers.add(new SimProducer(machine, contact, history, topic, options));
    return producers.getLast();
  }

  /** On one of {@link #client}'s machines. */
  public SimProducer startProducer(Machine machine, String topic, ProducerOptions options) {
    producers.add(new SimProducer(machine, newContact(), history, topic, options));
    return producers.getLast();
  }

  /** For nodes that enforce rules. */
  public SimProducer producerOf(String principal, String topic) {
    Machine machine = client(principal + clients().size());
    machine.certify(principal);
    Contact proved = new Contact(clientSeeds, "", "secret" + producers.size());
    producers.add(new SimProducer(machine, proved, history, topic, ProducerOptions.DEFAULT));
    await("the producer has its map", producers.getLast()::isReady);
    return producers.getLast();
  }

  /** Creates a strict group that starts at the beginning. */
  public SimGroup group(String topic, String name) {
    return group(topic, name, GroupSettings.DEFAULT);
  }

  public SimGroup group(String topic, String name, GroupSettings settings) {
    admin.call(new Operation.EnsureGroup(topic, name, settings), Result.Done.class);
    return expectGroup(topic, name, settings);
  }

  /** Returns at once, and leaves the group for its first worker to create. */
  public SimGroup expectGroup(String topic, String name, GroupSettings settings) {
    groups.add(new SimGroup(topic, name, settings, history, new Calls(world)));
    return groups.getLast();
  }

  /** Returns at once. */
  public SimWorker worker(SimGroup group) {
    return worker(group, SimWorker.ONE_AT_A_TIME);
  }

  /** One that may batch, and have several calls under way. */
  public SimWorker worker(SimGroup group, HandlerLimits limits) {
    return worker("", group, limits, List.of());
  }

  /** One that may forward to these topics. Its caller checks them. The principal may be empty. */
  public SimWorker worker(
      String principal, SimGroup group, HandlerLimits limits, List<String> outputs) {
    outputTopics.addAll(outputs);
    Machine machine = client("w" + clients.size());
    Contact contact = newContact();
    if (!principal.isEmpty()) {
      machine.certify(principal);
      contact = contact.withProof(new Request.Prove("secret of " + machine));
    }
    SimWorker worker =
        new SimWorker(machine, contact, group, limits, new OutputTopics(outputs), world.now());
    worker.watchContactWith(nodes, world);
    return worker;
  }

  /** Runs until the condition holds, and fails if that takes a simulated minute. */
  public void await(String what, BooleanSupplier condition) {
    await(Promise.RECOVERS, condition, () -> "waited in vain until " + what);
  }

  public void await(Promise promise, BooleanSupplier condition, Supplier<String> evidence) {
    long start = world.now();
    while (!condition.getAsBoolean()) {
      long waited = world.now() - start;
      require(promise, waited < PATIENCE_NANOS, evidence);
      world.runFor(Math.clamp(waited / 20, POLL_NANOS, SLOWEST_POLL_NANOS));
    }
  }

  /** Before it fails, it tells a replay what each node knows. */
  public void require(Promise promise, boolean holds, Supplier<String> evidence) {
    if (!holds) {
      nodes.forEach(node -> world.say(node + " knows " + node.broker().view().logs()));
      nodes.forEach(
          node ->
              world.say(
                  node
                      + (node.isRunning() ? " reports " : " is down, and last reported ")
                      + node.broker().report()));
      promise.require(false, evidence);
    }
  }

  public void awaitWhole() {
    await(Promise.RECOVERS, this::isWhole, () -> health.ailment().orElseThrow());
  }

  /** Whether every log has all its replicas, each running, trusted and caught up. */
  public boolean isWhole() {
    return health.ailment().isEmpty();
  }

  /**
   * Waits until every send is answered and every group, which must have a worker, has caught up.
   * Then reads every lane to its end, and makes the checks that need the whole history.
   */
  public void finish() {
    await("every send is answered", () -> history.pending() == 0);
    awaitGroups();
    readAll();
    awaitGroups();
    for (Sent sent : history.sends()) {
      await(Promise.OWNED, () -> lineage.accountsFor(sent), () -> "no known lane owns " + sent);
    }
    List<Integer> topics = admin.view().topics().stream().map(TopicInfo::id).toList();
    await(
        Promise.OWNED,
        () -> lineage.strays(topics).isEmpty(),
        () -> "no seal named lanes " + lineage.strays(topics));
    groups.forEach(group -> group.requireParentsFirst(lineage));
    Promise.COPIED.require(
        !marks().containsKey("log.replicas_differ"),
        () -> "a log's replicas had different digests");
  }

  /** Reads every lane to its end, and returns the messages that are still stored. */
  public List<Sent> readAll() {
    List<Sent> stored = new ArrayList<>();
    ClusterView view = admin.view();
    for (LaneInfo lane : view.lanes()) {
      if (view.topics().stream()
          .anyMatch(it -> it.id() == lane.topic() && outputTopics.contains(it.name()))) {
        continue;
      }
      for (Delivery delivery : admin.read(lane.id())) {
        Sent sent = history.onRead(delivery);
        if (sent.id().equals(delivery.id())) { // And not a dead letter.
          stored.add(sent);
        }
      }
    }
    return stored;
  }

  private void awaitGroups() {
    groups.forEach(group -> await(Promise.SAVED, group::hasCaughtUp, group::debt));
  }

  /** The node that leads a log, once exactly one believes so. {@code Ids.logOf} gives a lane's. */
  public SimNode leaderOf(int log) {
    await("log " + log + " has one leader", () -> leaders(log).size() == 1);
    return leaders(log).getFirst();
  }

  private List<SimNode> leaders(int log) {
    return nodes.stream().filter(node -> node.leads(log)).toList();
  }

  public SimNode nodeOn(Machine machine) {
    return nodes.stream().filter(node -> node.machine() == machine).findFirst().orElseThrow();
  }

  /** How often each rare branch has been reached, on all nodes and through all their restarts. */
  public Map<String, Long> marks() {
    Map<String, Long> marks = new TreeMap<>();
    nodes.forEach(node -> node.addAllMarks(marks));
    return marks;
  }

  public Aim aim() {
    return new Aim(world, clients::contains);
  }

  public List<SimNode> nodes() {
    return Collections.unmodifiableList(nodes);
  }

  /** The machines of the admin, and of every producer and worker there has been. */
  public List<Machine> clients() {
    return Collections.unmodifiableList(clients);
  }

  /** The machines of the producers that have their maps. */
  List<Machine> readyProducers() {
    return producers.stream().filter(SimProducer::isReady).map(SimProducer::machine).toList();
  }

  public SimAdmin admin() {
    return admin;
  }

  public History history() {
    return history;
  }

  public Lineage lineage() {
    return lineage;
  }

  public World world() {
    return world;
  }

  private Contact newContact() {
    return new Contact(clientSeeds, "");
  }
}
