package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.core.Contact;
import dev.braid.client.core.Founder;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding by a command, on nodes that were started as they will be every day. */
class InitTest {
  private final World world = World.scripted();
  private final List<Result> results = new ArrayList<>();
  private SimCluster cluster;

  @Test
  void emptyNodesWaitForItAndItFoundsOnce() {
    startEmpty(5);
    world.runFor(20 * SECOND);
    assertThatNoneHasALog(cluster.nodes());

    assertThat(init(5)).isEqualTo(new Result.Done());
    cluster.awaitWhole();
    long id = cluster.admin().view().clusterId();

    assertThat(Result.problemOf(init(3)).code()).isEqualTo(Problem.Code.ALREADY_EXISTS);
    assertThat(cluster.admin().view().clusterId()).isEqualTo(id);
  }

  @Test
  void noLogIsPlacedUntilAsManyNodesAreUpAsItSaid() {
    startEmpty(5);
    cluster.nodes().getLast().machine().kill();

    assertThat(init(5)).isEqualTo(new Result.Done());
    world.runFor(10 * SECOND);
    assertThat(cluster.admin().view().logs()).hasSize(1);

    cluster.nodes().getLast().start();
    cluster.awaitWhole();
  }

  @Test
  void twoEmptyFoundersFoundNothingWhileTheIntactOneIsDown() {
    cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    cluster.nodes().getLast().machine().kill();
    restartEmpty(cluster.nodes().subList(0, 2));

    assertThat(Result.problemOf(init(3)).message()).contains("no answer from the founder at n3");
    assertThatNoneHasALog(cluster.nodes().subList(0, 2));
  }

  @Test
  void threeEmptyFoundersFoundNothingWhileAnotherNodeHasTheirCluster() {
    cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    cluster.addNode();
    cluster.awaitWhole();
    restartEmpty(cluster.nodes().subList(0, 3));

    assertThat(Result.problemOf(init(3)).message()).contains("is empty, but node 4");
    assertThatNoneHasALog(cluster.nodes().subList(0, 3));
  }

  @ParameterizedTest(name = "it is wiped: {0}")
  @ValueSource(booleans = {false, true})
  void aFounderMayRestartAtAnyMoment(boolean wiped) {
    for (int millis = 0; millis < 400; millis += 19) {
      new InitTest().restartAFounder(millis, wiped);
    }
  }

  private void restartAFounder(int millis, boolean wiped) {
    startEmpty(3);
    world.runFor(5 * SECOND);
    begin(3);
    world.runFor(millis * MILLISECOND);
    SimNode node = cluster.nodes().get(millis % 3);
    node.machine().losePower();
    if (wiped) {
      node.machine().disk().wipe();
    }
    node.start();

    assertThat(awaitResult()).as("at %d ms", millis).isEqualTo(new Result.Done());
    cluster.awaitWhole();
  }

  private void startEmpty(int nodes) {
    cluster = SimCluster.launch(world, nodes, 1, Tuning.DEFAULT);
    restartEmpty(cluster.nodes());
  }

  /** Only a simulated node's first start is told to found a cluster. */
  private static void restartEmpty(List<SimNode> nodes) {
    for (SimNode node : nodes) {
      node.machine().kill();
      node.machine().disk().wipe();
      node.start();
    }
  }

  private Result init(int nodes) {
    begin(nodes);
    return awaitResult();
  }

  private void begin(int nodes) {
    Host host = cluster.client("init" + cluster.clients().size()).boot();
    Contact first = new Contact(List.of(cluster.nodes().getFirst().machine().address()), "");
    host.loop().execute(() -> Founder.start(host, first, nodes, 20 * SECOND, results::add));
  }

  private Result awaitResult() {
    cluster.await("it is answered", () -> !results.isEmpty());
    return results.removeFirst();
  }

  private void assertThatNoneHasALog(List<SimNode> nodes) {
    world.runFor(5 * SECOND);
    assertThat(nodes).allMatch(it -> it.broker().report().replicas().isEmpty());
  }
}
