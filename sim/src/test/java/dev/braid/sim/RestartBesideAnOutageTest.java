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
 * Replica A restarts while C is down, and B runs on. A pledge that B holds stands in for C. Each
 * test that ends in a check for loss is the counter-example to a simpler rule.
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

  @Test
  void theOtherTwoRestartInTurn() {
    c.machine().losePower();
    for (SimNode node : List.of(a, b, a, b)) {
      world.runFor(2 * SECOND);
      restart(node);
      cluster.await("it is ready", node::isReady);
    }
    assertThatWritesResume();
  }

  /** To A's disk and to B, this looks like {@link #aCrashOfBothIsNotClearedByTheThird}. */
  @Test
  @KnownBug("restart-before-a-pledge")
  void aReplicaThatCrashesWithAnotherServesAgain() {
    c.machine().losePower();
    restart(a);
    assertThatWritesResume();
  }

  @Test
  @KnownBug("two-restarts-beside-an-outage")
  void theOtherTwoRestartTogether() {
    c.machine().losePower();
    world.runFor(10 * SECOND);
    restart(a);
    restart(b);
    assertThatWritesResume();
  }

  /** Only B would know that it had taken the place of another disk. */
  @Test
  void aNewDiskIsNotClearedByItsPredecessorsPledge() {
    c.machine().losePower();
    world.runFor(10 * SECOND);
    a.machine().losePower();
    a.machine().disk().wipe();
    a.start();

    assertThat(trySaving()).isEmpty();
  }

  /** The control is an outage that has ended before the next begins. */
  @ParameterizedTest(name = "B fails {0} ms after C is back")
  @ValueSource(ints = {3_000, 0})
  @KnownBug(value = "controller-waits-for-a-holder", cases = "0")
  void aCutThatMovesStopsNoSmallCluster(int millis) {
    loseBAfterACutOfC(millis * MILLISECOND);
    assertThatWritesResume();
  }

  /** As in a rolling restart that does not wait for health. */
  @Test
  void aHolderThatStopsCleanlyReleasesItsPledger() {
    c.stop();
    world.runFor(5 * SECOND);
    b.stop();
    cluster.await("B has stopped", () -> !b.machine().isUp());
    c.start();
    assertThatWritesResume();
  }

  @Test
  void aVouchEndsTheWaitForAHolderThatIsGone() {
    loseBAfterACutOfC(0);
    world.runFor(5 * SECOND);
    cluster.admin().vouch(a);
    world.runFor(30 * SECOND); // B may only be cut off, so its pledge must lapse first.
    assertThatWritesResume();
  }

  enum Holder {
    REPLACED,
    CLONED,
    /** The old copy of A comes as soon as the new B has joined. */
    JUST_REPLACED,
    VOUCHED_AWAY
  }

  /** B is cut off with A's pledge in its memory, and the others go on without it. */
  @ParameterizedTest
  @EnumSource
  void aHolderThatIsLeftRunningClearsNoOldCopy(Holder fate) {
    SimDisk.Backup old = a.machine().disk().backUp();
    world.network().isolate(c.machine());
    world.runFor(5 * SECOND);
    world.network().heal();
    world.network().isolate(b.machine());
    SimNode heir = c;
    if (fate == Holder.VOUCHED_AWAY) {
      world.runFor(2 * SECOND);
      cluster.admin().vouch(a);
      cluster.await("a leader", () -> trySaving().size() == 20);
    } else {
      heir = fate == Holder.CLONED ? startACopyOf(b) : cluster.replace(b);
      SimNode joining = heir;
      cluster.await(
          "B is replaced", fate == Holder.JUST_REPLACED ? joining::isReady : cluster::isWhole);
    }
    assertThatWritesResume();

    a.machine().losePower();
    a.machine().disk().restore(old);
    world.network().reset(b.machine(), a.machine()); // A's request for a release is still queued.
    world.network().heal();
    world
        .network()
        .partition(List.of(a.machine(), b.machine()), List.of(c.machine(), heir.machine()));
    a.start();

    assertThat(world.runUntil(() -> b.leads(0) || a.leads(0), 20 * SECOND)).isFalse();
  }

  /** Only B would know of it, and B may lose its disk while the original runs on. */
  @Test
  void aCopyAtAnotherAddressIsNotClearedByAPledge() {
    c.machine().losePower();
    world.runFor(10 * SECOND);
    world.network().isolate(a.machine());
    SimNode copy = startACopyOf(a);
    world.runFor(3 * SECOND);

    assertThat(world.runUntil(() -> b.leads(0) || copy.leads(0), 20 * SECOND)).isFalse();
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

  private SimNode startACopyOf(SimNode original) {
    SimNode copy = cluster.replace(original);
    copy.machine().kill();
    copy.machine().disk().restore(original.machine().disk().backUp());
    copy.start();
    return copy;
  }

  private static void restart(SimNode node) {
    node.machine().losePower();
    node.start();
  }

  private void loseBAfterACutOfC(long nanos) {
    world.network().isolate(c.machine());
    world.runFor(5 * SECOND);
    world.network().heal();
    world.runFor(nanos);
    b.machine().losePower();
  }

  private void assertThatWritesResume() {
    List<Sent> sends = send();
    world.runFor(5 * SECOND);
    assertThat(sends).allMatch(Sent::isSaved);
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
