package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node's disk hangs, as a network volume can, while its loop and its heartbeats go on. It stays
 * up, so the controller gives it a new replica. That never ends its recovery, and answers no
 * inquiry. It must be placed elsewhere, and no voter that restarts may wait for it.
 */
class HungDiskRepairTest {
  private static final long HOUR = 3_600 * SECOND;

  /** On nodes 3, 6 and 1. Node 2 has none of it, and is the first choice for node 6's replica. */
  private static final int LOG = 3;

  private final SimCluster cluster = SimCluster.start(6);
  private final World world = cluster.world();

  @ParameterizedTest(name = "the disk hangs: {0}")
  @ValueSource(booleans = {false, true})
  void aLostReplicaGoesElsewhereIfItsNewHomeHasAHungDisk(boolean hangs) {
    begin(hangs);
    node(6).destroy();
    world.runFor(600 * SECOND);

    assertThat(info().voters())
        .as("%s, where node 2 reports %s", info(), node(2).broker().report().replicas())
        .noneMatch(voter -> voter.node() == 6);
  }

  @ParameterizedTest(name = "the disk hangs: {0}")
  @ValueSource(booleans = {false, true})
  void aLogWhoseVotersAllRunHasALeader(boolean hangs) {
    begin(hangs);
    cluster.admin().call(new Operation.DrainNode(6, true), Result.Done.class);
    world.runFor(120 * SECOND);

    for (SimNode voter : List.of(node(3), node(6))) {
      voter.stop();
      world.runFor(5 * SECOND);
      voter.start();
      world.runFor(120 * SECOND);
    }

    assertThat(cluster.nodes())
        .as("where node 6 reports %s", node(6).broker().report().replicas())
        .anyMatch(node -> node.leads(LOG));
  }

  @Test
  void votersThatRestartDoNotWaitForANewReplicaThatNeverBegan() {
    begin(true);
    cluster.admin().call(new Operation.DrainNode(6, true), Result.Done.class);
    cluster.await(
        "node 2 is chosen", () -> info().wanted().stream().anyMatch(it -> it.node() == 2));
    world.runFor(2 * SECOND);

    List.of(node(3), node(6)).forEach(voter -> voter.machine().kill());
    List.of(node(3), node(6)).forEach(SimNode::start);
    world.runFor(5 * SECOND);

    assertThat(cluster.nodes()).anyMatch(node -> node.leads(LOG));
  }

  @Test
  void aVoterWhoseDiskHangsIsReplaced() {
    begin(false);
    node(6).machine().disk().stall(HOUR);
    SimProducer producer = cluster.producer("orders");
    IntStream.range(0, 100).forEach(i -> producer.send("m" + i, ""));
    world.runFor(120 * SECOND);

    assertThat(info().voters()).noneMatch(voter -> voter.node() == 6);
  }

  @ParameterizedTest(name = "a group is created: {0}")
  @ValueSource(booleans = {false, true})
  void anIdleNodeWhoseDiskHangsSaysSoAndGivesUpItsLogs(boolean catalogChanges) {
    begin(false);
    node(6).machine().disk().stall(HOUR);
    if (catalogChanges) {
      cluster.worker(cluster.expectGroup("orders", "ledger", GroupSettings.DEFAULT));
    }
    world.runFor(15 * SECOND);
    assertThat(node(6).broker().report().notices())
        .anyMatch(it -> it.toString().contains("the disk of node 6 hangs"));
    assertThat(node(1).broker().view().logs()).noneMatch(log -> node(6).leads(log.id()));
    world.runFor(120 * SECOND);
    assertThat(node(1).broker().view().logs())
        .flatMap(LogInfo::voters)
        .noneMatch(voter -> voter.node() == 6);
  }

  @Test
  void aReportFollowsASyncOrSaysThatItIsLate() {
    begin(false);
    assertThat(noticesOf(node(6))).isEmpty();
    node(6).machine().disk().stall(3 * SECOND);
    world.runFor(SECOND / 4);
    assertThat(noticesOf(node(6))).containsExactly(NodeReport.Notice.ofLateSync(6, false));
    world.runFor(SECOND);
    assertThat(noticesOf(node(6))).containsExactly(NodeReport.Notice.ofLateSync(6, true));
    world.runFor(3 * SECOND);
    assertThat(noticesOf(node(6))).isEmpty();
  }

  private List<NodeReport.Notice> noticesOf(SimNode node) {
    List<Result> answers = new ArrayList<>();
    cluster.admin().startOn(node, new Operation.Inspect(), answers::add);
    cluster.await("it answers", () -> !answers.isEmpty());
    return ((Result.Report) answers.getFirst())
        .report().notices().stream().filter(it -> it.text().contains("disk")).toList();
  }

  private void begin(boolean hangs) {
    cluster.admin().createTopic("orders", 6, TopicSettings.DEFAULT.withSplitting(false));
    assertThat(info().voters()).extracting(voter -> voter.node()).containsExactly(3, 6, 1);
    if (hangs) {
      node(2).machine().disk().stall(HOUR);
    }
    world.runFor(5 * SECOND);
  }

  private SimNode node(int id) {
    return cluster.nodes().get(id - 1);
  }

  private LogInfo info() {
    return node(1).broker().view().logs().get(LOG);
  }
}
