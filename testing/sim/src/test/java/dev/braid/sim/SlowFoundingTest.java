package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.knownbugs.KnownBug;
import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node that has joined is given up for lost while the cluster still waits for its last founding
 * node. The case of 20 s is the control.
 */
class SlowFoundingTest {
  @ParameterizedTest(name = "node 4 is down for {0} s")
  @ValueSource(ints = {20, 40})
  void aClusterIsFoundedThoughANodeIsStoppedMeanwhile(int seconds) {
    World world = World.scripted();
    SimCluster cluster = SimCluster.launch(world, 5, 1, Tuning.DEFAULT);
    SimNode fourth = cluster.nodes().get(3);
    SimNode fifth = cluster.nodes().get(4);
    fifth.machine().kill();
    world.runFor(10 * SECOND);

    fourth.machine().kill();
    world.runFor(seconds * SECOND);
    fourth.start();
    fifth.start();

    cluster.awaitWhole();
  }

  /** The other two founders have heard from it, and have the controller's log. */
  @ParameterizedTest(name = "it is replaced under its own ID: {0}")
  @ValueSource(booleans = {true, false})
  @KnownBug(
      value = "disk-lost-at-founding",
      failure = "RECOVERS: n. is not ready: .*log=0, role=WAITING, term=0",
      cases = "false")
  void aClusterIsFoundedThoughAFounderIsDestroyedMeanwhile(boolean sameId) {
    World world = World.scripted();
    SimCluster cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    List<SimNode> survivors = List.copyOf(cluster.nodes().subList(0, 2));
    SimNode third = cluster.nodes().getLast();
    world.runUntil(() -> survivors.stream().allMatch(SlowFoundingTest::hasALog), 10 * SECOND);

    third.destroy();
    if (sameId) {
      cluster.replace(third);
    } else {
      cluster.addNode();
    }
    world.runFor(60 * SECOND);

    cluster.awaitWhole();
  }

  /** The other two elect a leader before the late one has written the controller's log. */
  @ParameterizedTest(name = "the leader is wiped: {0}")
  @ValueSource(booleans = {false, true})
  @KnownBug(
      value = "disk-lost-at-founding",
      failure = "RECOVERS: n. is not ready: .*log=0, role=WAITING, term=0",
      cases = "true")
  void aClusterIsFoundedThoughOneFounderIsLateAndAnotherRestarts(boolean wiped) {
    World world = World.scripted();
    SimCluster cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    List<SimNode> early = List.copyOf(cluster.nodes().subList(0, 2));
    SimNode late = cluster.nodes().getLast();
    hangDiskOnceWaiting(world, late);
    world.runFor(SECOND);
    restartWithASoundDisk(late);
    hangDiskOnceWaiting(world, late);
    world.runUntil(() -> early.stream().anyMatch(it -> it.leads(0)), 10 * SECOND);

    SimNode leader = cluster.leaderOf(0);
    leader.machine().kill();
    if (wiped) {
      leader.machine().disk().wipe();
    }
    leader.startAsFounder();
    restartWithASoundDisk(late);

    cluster.awaitWhole();
  }

  /** The others have yet to write the log, so neither can say that it is intact. */
  @Test
  void aClusterIsFoundedThoughTheFirstFounderCannotReadItsEmptyLog() {
    World world = World.scripted();
    SimCluster cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    world.runUntil(() -> cluster.nodes().stream().anyMatch(SlowFoundingTest::hasALog), 10 * SECOND);
    SimNode first =
        cluster.nodes().stream().filter(SlowFoundingTest::hasALog).findFirst().orElseThrow();

    cluster.nodes().forEach(it -> it.machine().losePower());
    cluster.nodes().stream().filter(it -> it != first).forEach(it -> it.machine().disk().wipe());
    first.machine().disk().spoil("log-0-0", Checkpoint.FILE, 0, 8, true);
    cluster.nodes().forEach(SimNode::startAsFounder);

    cluster.awaitWhole();
  }

  private static void hangDiskOnceWaiting(World world, SimNode node) {
    world.runUntil(
        () -> node.broker().report().replicas().stream().anyMatch(it -> it.role() == Role.WAITING),
        10 * SECOND);
    node.machine().disk().syncTime(60 * SECOND);
  }

  private static void restartWithASoundDisk(SimNode node) {
    node.machine().losePower();
    node.machine().disk().syncTime(MILLISECOND);
    node.startAsFounder();
  }

  private static boolean hasALog(SimNode node) {
    return node.broker().report().replicas().stream()
        .anyMatch(it -> it.detail().startsWith("restarted") || it.role() == Role.FOLLOWER);
  }
}
