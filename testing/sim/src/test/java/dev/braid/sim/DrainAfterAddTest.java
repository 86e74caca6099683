package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The operator follows the runbook for a full node: add a node, and drain the full one.
 *
 * <p>The controller has by then begun to move another, healthy replica of the same log, and changes
 * no other voter until that is done. So that move must not wait for the full voter to catch up.
 */
class DrainAfterAddTest {
  private static final String TOPIC = "orders";
  private static final long MIB = 1 << 20;
  private static final long RESERVE = 4 * MIB;
  private static final Tuning TUNING =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, RESERVE);
  private static final LogSettings LOG =
      new LogSettings(1 << 20, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  private final World world = World.scripted();
  private final SimCluster cluster = SimCluster.start(world, 3, LOG, TUNING);

  @ParameterizedTest(name = "node {0} is full: {1}")
  @CsvSource({"1, false", "1, true", "2, true", "3, true"})
  void aFullNodeIsDrainedToANewOne(int id, boolean full) {
    SimNode node = cluster.nodes().get(id - 1);
    fill(node, full);

    cluster.addNode();
    world.runFor(30 * SECOND);
    drain(node);
    world.runFor(600 * SECOND);

    assertThat(node.broker().report().replicas()).as("with %s", moving()).isEmpty();
  }

  /** With two of its replicas full, a log refuses messages until one of them has been moved. */
  @ParameterizedTest(name = "node {0} fills long before node 3: {1}")
  @CsvSource({"1, false", "1, true", "2, true"})
  void writesResumeOnceTwoFullNodesAreDrained(int id, boolean early) {
    SimNode first = cluster.nodes().get(id - 1);
    SimNode second = cluster.nodes().getLast();
    fill(first, early);
    if (!early) {
      first.machine().disk().leaveFree(RESERVE - MIB);
    }
    second.machine().disk().leaveFree(RESERVE - MIB);
    world.runFor(5 * SECOND);

    IntStream.range(0, 3).forEach(_ -> cluster.addNode());
    cluster.await("they have joined", () -> first.broker().view().nodes().size() == 6);
    drain(first);
    drain(second);
    world.runFor(600 * SECOND);

    SimProducer producer = cluster.producer(TOPIC);
    List<Sent> sends = IntStream.range(0, 60).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(70 * SECOND);
    assertThat(sends.stream().filter(Sent::isSaved).count())
        .as("sends saved, with %s", moving())
        .isEqualTo(sends.size());
  }

  private void fill(SimNode node, boolean full) {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    write(300);
    if (full) {
      node.machine().disk().leaveFree(RESERVE + MIB);
    }
    write(1_200);
  }

  private void write(int messages) {
    SimProducer producer = cluster.producer(TOPIC);
    IntStream.range(0, messages).forEach(i -> producer.send("m" + i, "", 20_000));
    cluster.await("all are answered", () -> producer.pending() == 0);
  }

  private void drain(SimNode node) {
    cluster.admin().call(new Operation.DrainNode(node.id(), true), Result.Done.class);
  }

  private List<LogInfo> moving() {
    return cluster.admin().view().logs().stream().filter(log -> !log.isSettled()).toList();
  }
}
