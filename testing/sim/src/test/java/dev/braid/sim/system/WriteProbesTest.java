package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The last writes are sent while the logs have an excuse. The planted violation is a stall of the
 * disks, which the checker is not told of, and which lasts until 9 s after that excuse has ended.
 */
class WriteProbesTest {
  private final Watched it = new Watched(3);
  private final World world = it.world;
  private final List<Machine> two = List.of(it.a.machine(), it.c.machine());
  private final WriteProbes probes =
      new WriteProbes(it.cluster, it.nemesis, it.restarts, it.bonds, world.dice().fork());

  enum Excuse {
    SLOW_SYNC,
    NO_MAJORITY,
    KNOWN_STOP
  }

  @ParameterizedTest
  @EnumSource
  void aLogThatServesOnceItsExcuseHasEndedPasses(Excuse excuse) {
    sendTheLastWritesUnder(excuse);

    stallEveryDisk(0);

    it.cluster.await("every probe is judged", probes::isIdle);
  }

  @ParameterizedTest
  @EnumSource
  void aLogThatStaysStoppedIsCaught(Excuse excuse) {
    sendTheLastWritesUnder(excuse);

    stallEveryDisk(9 * SECOND);

    assertThatThrownBy(() -> it.cluster.await("every probe is judged", probes::isIdle))
        .hasMessageStartingWith("BRIEF");
  }

  @Test
  void aSlowSyncEndsWithItsProcess() {
    Machine a = it.a.machine();
    a.disk().steadySyncTime(1_000 * SECOND);
    it.cluster.producer(Orders.TOPIC).send(it.keyInTheLane(), "");
    world.runFor(SECOND);
    a.disk().syncTime(400_000);
    assertThat(it.nemesis.hasSoundDisk(a)).isFalse();

    a.kill();
    it.a.start();

    assertThat(it.nemesis.hasSoundDisk(a)).isTrue();
  }

  @Test
  void theLogsAreKnownThoughEveryDirectoryIsGoneBeforeTheFirstWrite() {
    probes.sendFor(SECOND, 1);
    for (SimNode node : it.cluster.nodes()) {
      node.machine().kill();
      node.machine().disk().wipe();
      node.start();
    }
    two.forEach(Machine::pause);

    world.runFor(7 * SECOND);

    assertThat(probes.isIdle())
        .as("the last writes are judged before a majority is back")
        .isFalse();
  }

  private void stallEveryDisk(long nanos) {
    it.cluster.nodes().forEach(node -> node.machine().disk().stall(nanos));
  }

  /** Returns as the excuse ends. */
  private void sendTheLastWritesUnder(Excuse excuse) {
    probes.sendFor(SECOND, 1);
    world.runFor(SECOND / 2);
    switch (excuse) {
      case SLOW_SYNC -> {
        two.forEach(node -> node.disk().steadySyncTime(20 * SECOND));
        world.runFor(SECOND / 2);
        two.forEach(node -> node.disk().syncTime(400_000));
        stallEveryDisk(400 * SECOND); // Or the writes whose own syncs end first would be saved.
        world.runUntil(() -> two.stream().anyMatch(it.nemesis::hasSoundDisk), 400 * SECOND);
      }
      case NO_MAJORITY -> {
        two.forEach(Machine::pause);
        world.runFor(7 * SECOND);
        two.forEach(Machine::resume);
      }
      case KNOWN_STOP -> {
        List.of(it.a, it.c).forEach(node -> node.machine().kill());
        it.a.start();
        world.runFor(7 * SECOND);
        assertThat(probes.marks()).containsExactly("known bug " + Restarts.BUG);
        it.c.start();
      }
    }
    assertThat(it.cluster.nodes()).allMatch(SimNode::isRunning);
  }
}
