package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * As a seal commits, the parent's leader is cut off from half of the other nodes: from every
 * replica of the child's log, among others. Clients reach every node, and the cut never heals.
 */
class BridgeTest {
  private static final String TOPIC = "payments";

  @ParameterizedTest(name = "{0} nodes, seed {1}")
  @CsvSource({"7, 1", "7, 2", "7, 3", "9, 4", "9, 5", "9, 6", "12, 7", "12, 8"})
  void writesAndDeliveriesGoOnWithinFiveSeconds(int nodes, int seed) {
    World world = World.scripted(seed);
    SimCluster cluster = SimCluster.start(world, nodes, LogSettings.DEFAULT, Tuning.DEFAULT);
    cluster.admin().createTopic(TOPIC, nodes, TopicSettings.DEFAULT.withSplitting(false));
    SimWorker worker = cluster.worker(cluster.group(TOPIC, "ledger"));
    SimProducer producer = cluster.producer(TOPIC);
    world.runFor(10 * SECOND);
    LaneInfo parent = world.dice().pick(cluster.admin().openLanes(TOPIC));
    SimNode leader = cluster.leaderOf(parent.log());
    var child =
        cluster.admin().view().logs().stream()
            .filter(log -> log.id() > 0)
            .filter(log -> log.voters().stream().noneMatch(it -> it.node() == leader.id()))
            .findFirst()
            .orElseThrow();
    List<Machine> far = new ArrayList<>();
    child.voters().forEach(it -> far.add(cluster.nodes().get(it.node() - 1).machine()));
    List<SimNode> others = new ArrayList<>(cluster.nodes());
    others.removeIf(it -> it == leader || far.contains(it.machine()));
    Collections.shuffle(others, world.dice());
    others.stream().limit((nodes - 1) / 2 - far.size()).forEach(it -> far.add(it.machine()));
    cluster
        .aim()
        .atPeerFrame(frame -> isOpen(frame.bytes()))
        .then(_ -> world.network().partition(List.of(leader.machine()), far));

    cluster.admin().call(new Operation.MoveLane(parent.id(), child.id()));
    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      sends.add(producer.send("m" + i, ""));
      world.runFor(10 * MILLISECOND);
    }

    assertThat(sends.subList(0, 250)).allMatch(Sent::isSaved);
    assertThat(worker.handled()).hasSizeGreaterThan(490);
    assertThat(cluster.admin().openLanes(TOPIC)).hasSize(nodes);
    world.network().heal();
    cluster.finish();
  }

  private static boolean isOpen(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame) instanceof PeerMessage.Open;
    } catch (MalformedException greeting) {
      return false;
    }
  }
}
