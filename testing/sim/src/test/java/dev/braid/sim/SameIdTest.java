package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.broker.node.Broker;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two processes have one node's ID, or two clusters have had one address. */
class SameIdTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private final List<Machine> machines = cluster.nodes().stream().map(SimNode::machine).toList();
  private final List<Address> seeds = machines.stream().map(Machine::address).toList();

  @Test
  void aSecondNodeWithALiveNodesIdIsSentNothing() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
    world.runFor(10 * SECOND);
    Broker twin = start(world.machine("twin"), 3, seeds, 0);
    world.runFor(30 * SECOND);
    assertThat(twin.report().replicas()).isEmpty();
  }

  /** Node 3 is unreachable, is replaced under its old ID with an empty folder, and then returns. */
  @Test
  void aNodeThatReturnsAfterItsReplacementLosesNothing() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    LaneInfo lane = cluster.admin().openLanes("orders").getFirst();
    SimNode leader = cluster.leaderOf(lane.log());
    Machine old = machines.get(2);
    assertThat(leader.id()).isEqualTo(1);
    SimProducer producer = cluster.producer("orders");

    world.network().isolate(old);
    world.runFor(60 * SECOND);
    Machine heir = world.machine("heir");
    heir.disk().onDurable(bytes -> cluster.history().onSynced(4, bytes));
    Broker replacement = start(heir, 3, seeds, 0);
    cluster.await("the replacement is ready", replacement::isReady);
    world.runFor(20 * SECOND);

    // The fault moves: now it lies between {1, the old 3} and {2, the new 3}.
    world.network().heal();
    world.network().partition(List.of(machines.get(0), old), List.of(machines.get(1), heir));
    List<Machine> clients = cluster.clients();
    world.network().partition(clients, List.of(machines.get(1), heir));
    world.runFor(10 * SECOND);
    List<Sent> sends = Stream.generate(() -> producer.send("m", "")).limit(20).toList();
    world.runFor(10 * SECOND);

    assertThat(sends)
        .as("sends that only node 1 and the fenced disk could hold")
        .noneMatch(Sent::isSaved);
    old.kill(); // The operator notices it. Node 1 then fails; if restarted, it halts.
    leader.machine().kill();
    world.network().heal();
    world.runFor(20 * SECOND);
    assertThat(sends).allMatch(Sent::isSaved);
    List<MessageId> stored = cluster.admin().read(lane.id()).stream().map(Delivery::id).toList();
    assertThat(stored).containsAll(sends.stream().map(Sent::id).toList());
  }

  /** A machine leaves one cluster, is wiped, and founds another with two new machines. */
  @Test
  void aNewClusterOnARecycledAddressStaysApart() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
    long oldCluster = cluster.admin().view().clusterId();
    cluster.nodes().getLast().destroy();
    world.runFor(60 * SECOND);

    List<Machine> founders = List.of(world.machine("b1"), world.machine("b2"), machines.get(2));
    List<Address> ownSeeds = founders.stream().map(Machine::address).toList();
    List<Broker> brokers = new ArrayList<>();
    for (Machine founder : founders.reversed()) { // By hand, one after another.
      brokers.add(start(founder, founders.indexOf(founder) + 1, ownSeeds, 3));
      world.runFor(3 * SECOND);
      assertThat(brokers.stream().map(it -> it.view().clusterId())).doesNotContain(oldCluster);
    }
    // Without the check above, all three join the old cluster, and every log gets two leaders.
    world.runFor(60 * SECOND);
    assertThat(brokers.stream().map(it -> it.view().clusterId())).doesNotContain(oldCluster);
  }

  /** The replaced node never stopped, so its replicas still believe what they knew before. */
  @Test
  void aFencedNodeIsAdmittedAgainOnceItsReplacementIsGone() {
    SimProducer producer = producerOfThreeLanes();
    SimNode old = cluster.nodes().getLast();
    world.network().isolate(old.machine());
    SimNode heir = cluster.replace(old);
    cluster.awaitWhole();
    save(producer);
    world.network().heal();
    world.runFor(10 * SECOND);
    assertThat(cluster.isWhole()).isTrue();
    assertThat(old.isReady()).isFalse();

    heir.destroy();
    cluster.reinstate(old);
    cluster.awaitWhole();
    assertThat(cluster.marks()).containsKey("node.fenced");
    cluster.nodes().getFirst().machine().kill();
    save(producer);
    cluster.finish();
  }

  /** The controller's other replicas need the empty disk's testimony before they can admit it. */
  @Test
  void aDiskThatIsWipedDuringAnOutageOfEveryNodeIsRefilled() {
    SimProducer producer = producerOfThreeLanes();
    machines.forEach(Machine::losePower);
    machines.getLast().disk().wipe();
    cluster.nodes().forEach(SimNode::start);

    cluster.awaitWhole();
    save(producer);
    cluster.finish();
  }

  /** Node 1 logs the admission of two empty disks, and the real ones return and commit it. */
  @Test
  void theControllerReopensThoughTwoOfItsDisksAreFenced() {
    SimProducer producer = producerOfThreeLanes();
    SimNode leader = cluster.leaderOf(Ids.CONTROLLER_LOG);
    List<SimNode> others = cluster.nodes().stream().filter(node -> node != leader).toList();
    others.forEach(node -> node.machine().losePower());
    var volumes = others.stream().map(node -> node.machine().disk().unmount()).toList();
    others.forEach(SimNode::start);
    world.runFor(SECOND);
    for (SimNode node : others) {
      node.machine().kill();
      node.machine().disk().restore(volumes.get(others.indexOf(node)));
      node.start();
    }

    cluster.awaitWhole();
    assertThat(cluster.marks()).containsKey("node.fenced");
    save(producer);
    cluster.finish();
  }

  /** The new cluster reuses the old one's addresses, and its IDs of topics, groups and lanes. */
  @Test
  void clientsThatOutliveTheirClusterLeaveTheNextAlone() {
    SimProducer producer = producerOfThreeLanes();
    cluster.worker(cluster.group("orders", "ledger"));
    save(producer);
    world.runFor(SECOND);

    cluster.nodes().forEach(SimNode::destroy);
    List<Machine> oldClients = cluster.clients().stream().skip(1).toList();
    oldClients.forEach(world.network()::isolate);
    List<Broker> brokers =
        machines.stream().map(it -> start(it, machines.indexOf(it) + 1, seeds, 3)).toList();
    cluster.await("the next is ready", () -> brokers.stream().allMatch(Broker::isReady));
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT);
    cluster
        .admin()
        .call(
            new Operation.EnsureGroup("orders", "ledger", GroupSettings.DEFAULT),
            Result.Done.class);
    world.network().heal();
    Sent late = producer.send("m", "");
    world.runFor(70 * SECOND);

    assertThat(brokers).allSatisfy(it -> assertThat(it.report().workers()).isEmpty());
    assertThat(late.isSaved()).isFalse();
    assertThat(cluster.admin().openLanes("orders"))
        .allMatch(lane -> cluster.admin().read(lane.id()).isEmpty());
  }

  private SimProducer producerOfThreeLanes() {
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT);
    SimProducer producer = cluster.producer("orders");
    save(producer);
    world.runFor(5 * SECOND);
    return producer;
  }

  private void save(SimProducer producer) {
    List<Sent> sends = IntStream.range(0, 30).mapToObj(i -> producer.send("m" + i, "")).toList();
    cluster.await("they are saved", () -> sends.stream().allMatch(Sent::isSaved));
  }

  private static Broker start(Machine machine, int id, List<Address> seeds, int format) {
    Host host = machine.boot();
    NodeInfo self = new NodeInfo(id, machine.address(), "z0", machine.toString());
    Broker broker =
        new Broker(
            host,
            machine.disk(),
            new BrokerSettings(self, seeds, format, LogSettings.DEFAULT, Tuning.DEFAULT));
    machine.listen(broker);
    host.loop().execute(broker::start);
    return broker;
  }
}
