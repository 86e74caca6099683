package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A backlog on cold disks keeps its pace, unless slowing it helps live traffic. */
@Execution(ExecutionMode.CONCURRENT)
class DrainPaceTest {
  private static final int MESSAGES = 8_000;
  private static final int VALUE_BYTES = 8_000;
  private static final long READ_NANOS = 40 * MILLISECOND;

  /** What it takes when nothing is in its way. With one read at a time it would take 11 s. */
  private static final long UNDISTURBED_NANOS = 3_000 * MILLISECOND;

  /** The defaults, without the rereading for damage that would count as the backlog's. */
  private static final LogSettings UNSCRUBBED =
      new LogSettings(64 << 20, 32_768, 4 << 20, 100 << 20, 1, false);

  private final Shop shop =
      new Shop(3, 1, TopicSettings.DEFAULT.withSplitting(false), UNSCRUBBED, Tuning.DEFAULT);
  private final Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
  private final Traffic backlog = shop.merchant("hot").ofBytes(VALUE_BYTES);
  private final Traffic live = shop.everyone();
  private final List<Machine> machines =
      shop.cluster.nodes().stream().map(SimNode::machine).toList();
  private final List<SimDisk> disks = machines.stream().map(Machine::disk).toList();
  private long start;

  DrainPaceTest() {
    while (backlog.count() < MESSAGES) {
      backlog.burst(25);
      shop.run(0.004);
    }
    live.at(500);
    shop.run(1);
    disks.forEach(disk -> disk.readTime(READ_NANOS, 0));
  }

  @AfterEach
  void close() {
    shop.close();
  }

  @Test
  void hiccupsOfTheDisksDoNotSlowIt() {
    hiccupEvery(200 * MILLISECOND);
    startDraining();

    assertThat(nanosToDrain()).isLessThan(UNDISTURBED_NANOS * 5 / 4);
  }

  @Test
  void commitsThatAreSlowForAnotherReasonSlowItOnlyUntilThatIsKnown() {
    disks.forEach(disk -> disk.syncTime(20 * MILLISECOND));
    startDraining();

    assertThat(nanosToDrain()).isLessThan(UNDISTURBED_NANOS * 7 / 4);
  }

  @Test
  void itYieldsForAsLongAsItsReadsSlowCommits() {
    disks.forEach(disk -> disk.readTime(READ_NANOS, 15 * MILLISECOND));
    startDraining();
    nanosToDrain();

    assertThat(live.acknowledgements().since(start).p99()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void followersStillReadAfterEveryNodeHasStalled() {
    startDraining();
    shop.run(1);
    machines.forEach(Machine::pause);
    shop.run(0.3);
    machines.forEach(Machine::resume);

    assertEveryNodeReads();
  }

  @Test
  void followersStillReadWhenEveryDiskIsSlowToRead() {
    disks.forEach(disk -> disk.readTime(400 * MILLISECOND, 0));
    startDraining();

    assertEveryNodeReads();
  }

  @Test
  void oneFollowerThatIsSlowToReadCostsLittle() {
    int log = shop.startingLanes.getFirst().log();
    SimNode slow = shop.cluster.nodes().stream().filter(it -> !it.leads(log)).findFirst().get();
    slow.machine().disk().readTime(400 * MILLISECOND, 0);
    startDraining();

    assertThat(nanosToDrain()).isLessThan(UNDISTURBED_NANOS * 5 / 4);
  }

  private void hiccupEvery(long nanos) {
    disks.forEach(disk -> disk.stall(20 * MILLISECOND));
    shop.world.after(nanos, () -> hiccupEvery(nanos));
  }

  private void assertEveryNodeReads() {
    List<Long> before = disks.stream().map(SimDisk::bytesRead).toList();
    nanosToDrain();
    for (int i = 0; i < disks.size(); i++) {
      assertThat(disks.get(i).bytesRead() - before.get(i))
          .isGreaterThan(MESSAGES * VALUE_BYTES / 8);
    }
  }

  private void startDraining() {
    start = shop.world.now();
    ledger.hire(1, 1_000);
  }

  private long nanosToDrain() {
    shop.cluster.await("it has drained", () -> ledger.group.handled().size() > MESSAGES);
    live.stop();
    ledger.awaitCaughtUp();
    return backlog.sends().stream().mapToLong(ledger::handledAt).max().orElseThrow() - start;
  }
}
