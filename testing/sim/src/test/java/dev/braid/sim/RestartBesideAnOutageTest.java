package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replica A restarts while C is down, and B runs on. A waits for C ({@code RestartCheck.missing}),
 * so the log stops although two intact disks are running.
 *
 * <p>The first test fails today, since the three nodes hold the controller, whose log has no
 * pledges. The others pass today, and must go on passing: each is the counter-example to a simpler
 * rule.
 */
class RestartBesideAnOutageTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private LaneInfo lane;
  private SimProducer producer;
  private SimNode a;
  private SimNode b;
  private SimNode c;

  enum Restart {
    CLEAN,
    KILLED,
    POWER_CUT,
    /** From a copy that was taken before C went down. */
    ROLLED_BACK
  }

  @BeforeEach
  void createALaneThatALeads() {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    lane = cluster.admin().openLanes(TOPIC).getFirst();
    producer = cluster.producer(TOPIC);
    a = cluster.leaderOf(lane.log());
    List<SimNode> others = cluster.nodes().stream().filter(node -> node != a).toList();
    b = others.getFirst();
    c = others.getLast();
  }

  /** The second restart shows that the pledge is not used up. */
  @ParameterizedTest
  @EnumSource
  @KnownBug(value = "restart-beside-an-outage", failure = "saved within 5 s")
  void aReplicaThatRestartsLongAfterAnotherWentDownServesAgain(Restart how) {
    SimDisk.Backup old = a.machine().disk().backUp();
    c.machine().losePower();
    world.runFor(10 * SECOND);
    List<Sent> sends = save();

    for (int restarts = 1; restarts <= 2; restarts++) {
      switch (how) {
        case CLEAN -> a.stop();
        case KILLED -> a.machine().kill();
        case POWER_CUT, ROLLED_BACK -> a.machine().losePower();
      }
      world.runFor(5 * SECOND);
      if (how == Restart.ROLLED_BACK) {
        a.machine().disk().restore(old);
      }
      a.start();
      Sent probe = producer.send("m", "");
      world.runFor(5 * SECOND);

      assertThat(probe.isSaved()).as("saved within 5 s of restart %d", restarts).isTrue();
      assertThat(cluster.admin().read(lane.id())).hasSize(sends.size() + restarts);
    }
  }

  /** Against "the other one is enough": to B and to A's disk, this looks like an idle log. */
  @Test
  void aCrashOfBothIsNotClearedByTheThird() {
    SimDisk.Backup old = a.machine().disk().backUp();
    world.network().isolate(b.machine());
    List<Sent> sends = save();

    restoreAWithoutC(old);

    assertThatNothingIsLost(sends);
  }

  /** Against "C was lagging when B last looked": C catches up while B is cut off. */
  @Test
  void aReplicaThatLaggedMayHaveCaughtUp() {
    world.network().isolate(c.machine());
    save();
    world.runFor(SECOND);
    SimDisk.Backup old = a.machine().disk().backUp();
    world.network().heal();
    world.network().isolate(b.machine());
    List<Sent> sends = trySaving();

    restoreAWithoutC(old);

    assertThatNothingIsLost(sends);
  }

  /**
   * Against a mark of a clean shutdown on the disk, a ticket that both peers hold, and one that can
   * be used twice. The backup is taken while A is stopped, as backups often are. A then restarts
   * and saves messages with one peer, while the other is cut off and still has any ticket.
   */
  @ParameterizedTest(name = "the peers change places: {0}")
  @ValueSource(booleans = {false, true})
  void aBackupOfACleanShutdownIsAnOldCopyAllTheSame(boolean swapped) {
    if (swapped) {
      SimNode was = b;
      b = c;
      c = was;
    }
    a.stop();
    world.runFor(5 * SECOND);
    SimDisk.Backup cold = a.machine().disk().backUp();
    world.network().isolate(b.machine());
    a.start();
    List<Sent> sends = trySaving();

    restoreAWithoutC(cold);

    assertThatNothingIsLost(sends);
  }

  private List<Sent> save() {
    List<Sent> sends = send();
    world.runFor(200 * MILLISECOND);
    assertThat(sends).allMatch(Sent::isSaved);
    return sends;
  }

  /** The log may refuse these, but must not lose those that it takes. */
  private List<Sent> trySaving() {
    List<Sent> sends = send();
    world.runFor(10 * SECOND);
    return sends.stream().filter(Sent::isSaved).toList();
  }

  private List<Sent> send() {
    return Stream.generate(() -> producer.send("m", "")).limit(20).toList();
  }

  private void restoreAWithoutC(SimDisk.Backup backup) {
    a.machine().losePower();
    c.machine().losePower();
    a.machine().disk().restore(backup);
    world.network().heal();
    a.start();
    world.runFor(20 * SECOND);
  }

  private void assertThatNothingIsLost(List<Sent> saved) {
    c.start();
    cluster.awaitWhole();
    assertThat(cluster.readAll()).containsAll(saved);
  }
}
