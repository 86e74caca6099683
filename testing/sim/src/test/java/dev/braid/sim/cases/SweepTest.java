package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slices share their reads of a backlog, but not each other's troubles. */
@Execution(ExecutionMode.CONCURRENT)
class SweepTest {
  private static final int WORKERS = 8;

  /** With {@link #VALUE_BYTES}, eight times what the workers hold between them. */
  private static final int MESSAGES = 8_000;

  private static final int VALUE_BYTES = 8_000;
  private static final long COST_NANOS = 2 * MILLISECOND;
  private static final long IDEAL_NANOS = MESSAGES * COST_NANOS / WORKERS;

  /** The defaults, without the rereading for damage that would count as scans. */
  private static final LogSettings UNSCRUBBED =
      new LogSettings(64 << 20, 32_768, 4 << 20, 100 << 20, 1, false);

  private final Shop shop =
      new Shop(3, 1, TopicSettings.DEFAULT.withSplitting(false), UNSCRUBBED, Tuning.DEFAULT);
  private final LaneInfo lane = shop.startingLanes.getFirst();
  private final Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
  private final Traffic sale = shop.merchant("hot");
  private long start;

  @Test
  void aSlowWorkerIsLeftBehindAndThenHelped() {
    startDraining();
    ledger.workers.getLast().costing(10 * COST_NANOS);

    assertThat(nanosToDrain()).isLessThan(2 * IDEAL_NANOS);
  }

  @Test
  void workersOfManySpeedsCostFewScans() {
    startDraining();
    for (int i = 0; i < WORKERS; i++) {
      ledger.workers.get(i).costing(COST_NANOS * (4 + i) / 4);
    }

    assertThat(nanosToDrain()).isLessThan(3 * IDEAL_NANOS);
    assertThat(scans()).isLessThan(2);
  }

  @Test
  void aGroupThatDoublesStillReadsOnce() {
    fill(8 * MESSAGES, VALUE_BYTES / 8);
    start = shop.world.now();
    ledger.hire(WORKERS, COST_NANOS / 2).hire(WORKERS, COST_NANOS / 2);

    assertThat(nanosToDrain()).isLessThan(5 * IDEAL_NANOS / 2);
    assertThat(scans()).isLessThan(1.5);
  }

  @Test
  void slicesThatAHiccupPartedShareReadsAgain() {
    fill(32 * MESSAGES, VALUE_BYTES / 32);
    ledger.hire(2, COST_NANOS / 16);
    shop.run(0.25);
    ledger.workers.getFirst().machine().pause();
    shop.run(0.6);
    ledger.workers.getFirst().machine().resume();
    shop.run(4);

    assertThat(scansDuring(4)).isLessThan(1.6);
  }

  @Test
  void workersThatAllStallAndWakeOneByOneShareReadsAgain() {
    fill(32 * MESSAGES, VALUE_BYTES / 32);
    ledger.hire(WORKERS, COST_NANOS / 16);
    shop.run(0.25);
    for (SimWorker worker : ledger.workers) {
      worker.machine().pause();
    }
    shop.run(0.3);
    for (SimWorker worker : ledger.workers) {
      worker.machine().resume();
      shop.run(0.15);
    }
    shop.run(1);

    assertThat(scansDuring(1.5)).isLessThan(1.6);
    ledger.awaitCaughtUp();
    assertThat(scans()).isLessThan(2); // Each that woke late had to be read for until level.
  }

  @Test
  void slicesThatANewLeaderFindsAtManyOffsetsShareReadsAgain() {
    fill(8 * MESSAGES, VALUE_BYTES / 8);
    ledger.hire(WORKERS, COST_NANOS / 2);
    shop.run(1);
    shop.cluster.leaderOf(lane.log()).machine().kill();
    ledger.awaitCaughtUp();

    assertThat(scans()).isLessThan(1.2);
  }

  /** Slices are unequal, so even with no death some workers idle. A twin run shows how much. */
  @ParameterizedTest(name = "{0} die")
  @ValueSource(ints = {1, 5})
  void deathsCostEachSurvivorATenthOfASecondAtMost(int dead) {
    SweepTest twin = new SweepTest();
    twin.startDraining();
    startDraining();
    for (SimWorker victim : ledger.workers.subList(0, dead)) {
      victim.crash();
      shop.run(0.15);
      twin.shop.run(0.15);
    }
    List<Integer> shares = ledger.sharesDuring(() -> shop.run(0.7));
    List<Integer> unharmed = twin.ledger.sharesDuring(() -> twin.shop.run(0.7));

    // They wait only until the dead look stuck, and not for a lease to run out.
    for (int i = dead; i < WORKERS; i++) {
      assertThat((unharmed.get(i) - shares.get(i)) * COST_NANOS).isLessThan(100 * MILLISECOND);
    }
    shop.close();
  }

  @Test
  void aSilentFollowerIsReadAround() {
    startDraining();
    SimNode follower =
        shop.cluster.nodes().stream().filter(it -> !it.leads(lane.log())).findFirst().orElseThrow();
    // In the middle of a read: between two, the leader may give up on it before its turn comes.
    SimDisk disk = follower.machine().disk();
    long read = disk.bytesRead();
    assertThat(shop.world.runUntil(() -> disk.bytesRead() > read, SECOND)).isTrue();
    follower.machine().pause();

    assertThat(nanosToDrain()).isLessThan(IDEAL_NANOS + SECOND);
    assertThat(shop.marks("group.resent")).isPositive();
    assertThat(ledger.group.redeliveries()).isZero();
    follower.machine().resume();
    shop.close();
  }

  @Test
  void aFollowerThatWorkersCannotHearIsReadAround() {
    startDraining();
    SimNode follower =
        shop.cluster.nodes().stream().filter(it -> !it.leads(lane.log())).findFirst().orElseThrow();
    shop.world.network().cut(follower.machine(), ledger.workers.getLast().machine());

    assertThat(nanosToDrain()).isLessThan(IDEAL_NANOS + 2 * SECOND);
    shop.close();
  }

  /** The leader plans reads by the mean size, so a run of large messages overfills one. */
  @Test
  void largeMessagesAmongSmallOnesAreReadInSeveralSteps() {
    fill(10_000, 20);
    fill(100, 200_000);
    fill(10_000, 20);
    fill(25, 200_000);
    start = shop.world.now();
    ledger.hire(WORKERS, MILLISECOND / 2);

    assertThat(nanosToDrain()).isLessThan(2 * SECOND);
    assertThat(shop.marks("group.resent")).isZero();
    shop.close();
  }

  private void startDraining() {
    fill(MESSAGES, VALUE_BYTES);
    start = shop.world.now();
    ledger.hire(WORKERS, COST_NANOS);
    shop.run(0.25);
    assertThat(shop.cursorOf(lane).slices()).hasSizeGreaterThanOrEqualTo(WORKERS);
  }

  private void fill(int messages, int valueBytes) {
    int burst = Math.clamp(200_000 / valueBytes, 1, 100);
    for (int sent = 0; sent < messages; sent += burst) {
      sale.ofBytes(valueBytes).burst(burst);
      shop.run(0.004);
    }
    shop.run(0.2);
  }

  private double scans() {
    long bytes =
        shop.cluster.nodes().stream().mapToLong(it -> it.machine().disk().bytesRead()).sum();
    return (double) bytes / (MESSAGES * VALUE_BYTES);
  }

  /** Of what is handled meanwhile. The smallest messages, with their index, weigh a third more. */
  private double scansDuring(double seconds) {
    double before = scans();
    int handled = ledger.sharesDuring(() -> shop.run(seconds)).stream().mapToInt(it -> it).sum();
    return (scans() - before) * sale.count() / handled;
  }

  private long nanosToDrain() {
    ledger.awaitCaughtUp();
    return sale.sends().stream().mapToLong(ledger::handledAt).max().orElseThrow() - start;
  }
}
