package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.broker.node.Broker;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node is added that can dial the others but cannot be dialled: its port is closed by a firewall,
 * or {@code advertised} is wrong. Its heartbeats arrive, and it hears no answer. It must hold up no
 * other node, seek or repair. The cases in which it can be dialled are the controls.
 */
class UnreachableNodeTest {
  private final SimCluster cluster = SimCluster.start(4);
  private final World world = cluster.world();

  @ParameterizedTest(name = "can be dialled: {0}")
  @ValueSource(booleans = {true, false})
  void aGroupGoesOnAfterASeek(boolean reachable) {
    cluster.admin().createTopic("orders", 4, TopicSettings.DEFAULT);
    SimGroup group = cluster.group("orders", "ledger");
    addNode(reachable);
    cluster.admin().call(new Operation.DrainNode(5, true), Result.Done.class);

    Operation seek = new Operation.SeekGroup("orders", "ledger", GroupSettings.BEGINNING);
    cluster.admin().call(seek, Result.Done.class);
    world.runFor(5 * SECOND);
    SimWorker worker = cluster.worker(group);
    SimProducer producer = cluster.producer("orders");
    for (int i = 0; i < 100; i++) {
      producer.send("m" + i, "");
    }
    world.runFor(600 * SECOND);

    assertThat(worker.handled().size()).as("messages delivered in ten minutes").isEqualTo(100);
  }

  @ParameterizedTest(name = "can be dialled: {0}")
  @ValueSource(booleans = {true, false})
  void theOtherNodesStayReady(boolean reachable) {
    addNode(reachable);
    world.runFor(600 * SECOND);

    assertThat(cluster.nodes()).allMatch(SimNode::isReady, "ready");
  }

  @ParameterizedTest(name = "can be dialled: {0}")
  @ValueSource(booleans = {true, false})
  void aLostNodeIsReplaced(boolean reachable) {
    addNode(reachable);
    cluster.nodes().getLast().destroy();
    world.runFor(600 * SECOND);

    assertThat(cluster.admin().view().logs())
        .filteredOn(log -> log.voters().stream().anyMatch(voter -> voter.node() == 4))
        .extracting(LogInfo::id)
        .as("logs that still count on the lost node")
        .isEmpty();
  }

  private void addNode(boolean reachable) {
    Machine machine = world.machine("n5");
    Address advertised = reachable ? machine.address() : new Address("closed", 7000);
    List<Address> seeds = cluster.nodes().stream().map(it -> it.machine().address()).toList();
    NodeInfo self = new NodeInfo(5, advertised, "z0", machine.toString());
    machine.disk().onDurable(bytes -> cluster.history().onSynced(5, bytes));
    Host host = machine.boot();
    Broker broker =
        new Broker(
            host,
            machine.disk(),
            new BrokerSettings(self, seeds, 0, LogSettings.DEFAULT, Tuning.DEFAULT));
    machine.listen(broker);
    host.loop().execute(broker::start);
    world.runFor(30 * SECOND);
  }
}
