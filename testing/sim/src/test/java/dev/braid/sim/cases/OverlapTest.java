package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.SimNetwork;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Hunts for long waits, with the default settings, as faults strike during a sale. Two failed nodes
 * may stop a log, but only until they are back. Set {@code braid.seeds} to hunt for longer.
 */
@Execution(ExecutionMode.CONCURRENT)
class OverlapTest {
  private static final double BRIEF_MILLIS = 5_000;

  enum Fault {
    KILL,
    POWER_LOSS,
    RESTART,
    PAUSE,
    CUT_OFF,
    DEAF,
    MUTE,
    SLOW_NETWORK,
    SLOW_DISK,
    FULL_DISK,
    WIPE
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("braid.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneFaultHoldsNoWriteForFiveSeconds(long seed) {
    Round round = new Round(seed);
    round.strike(round.dice.pick(List.of(Fault.values())), round.anyNode());
    round.assertBriefSince(0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoHoldNoneForFiveSecondsAfterTheyEnd(long seed) {
    Round round = new Round(seed);
    SimNode first = round.anyNode();
    long endsAt = round.strike(round.dice.pick(List.of(Fault.values())), first);
    round.shop.world.runFor(round.dice.scale(MILLISECOND, 3 * SECOND));
    Fault second = round.dice.pick(List.of(Fault.values()));
    SimNode other = round.dice.pick(round.nodes.stream().filter(it -> it != first).toList());
    round.assertBriefSince(
        Math.max(endsAt, round.strike(second == Fault.WIPE ? Fault.KILL : second, other)));
  }

  /** What held a write for 51.6 s in the hour of chaos: the price of trusting no restarted disk. */
  @Test
  void aRestartWhileAnotherIsDownStopsALogUntilJustAfterThatOneIsBack() {
    Round round = new Round(4); // Of three nodes.
    long endsAt = round.strike(Fault.KILL, round.nodes.get(0), 45 * SECOND);
    round.strike(Fault.WIPE, round.nodes.get(1), 2 * SECOND);

    round.assertBriefSince(endsAt);
    assertThat(round.traffic.getFirst().acknowledgements().longest()).isGreaterThan(44_000);
  }

  private static final class Round {
    final Shop shop;
    final Dice dice;
    final List<SimNode> nodes;
    final List<Traffic> traffic;
    final StringBuilder story = new StringBuilder();
    long calmAt;
    long slowSyncsEndedAt;

    Round(long seed) {
      int size = 3 + (int) (seed % 4);
      shop = new Shop(seed, size, 6, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT);
      dice = shop.world.dice().fork();
      nodes = shop.cluster.nodes();
      shop.ledger(8, 2 * MILLISECOND);
      shop.producers.add(
          shop.cluster.startProducer(Shop.TOPIC, ProducerOptions.DEFAULT.withDirectConnections(2)));
      Traffic everyone = shop.everyone().at(100);
      shop.run(2);
      Traffic sale = shop.merchant("hot").at(800);
      shop.world.after(4 * SECOND, sale::stop);
      traffic = List.of(everyone, sale);
      shop.world.runFor(dice.scale(10 * MILLISECOND, 2 * SECOND));
    }

    SimNode anyNode() {
      return dice.pick(nodes);
    }

    /** Some last until the node's replicas are being replaced. */
    long strike(Fault fault, SimNode node) {
      return strike(
          fault, node, dice.chance(0.15) ? 40 * SECOND : dice.between(SECOND / 5, 8 * SECOND));
    }

    /** Returns when it will end. */
    long strike(Fault fault, SimNode node, long nanos) {
      Machine machine = node.machine();
      SimNetwork network = shop.world.network();
      switch (fault) {
        case KILL -> machine.kill();
        case POWER_LOSS -> machine.losePower();
        case RESTART -> node.stop();
        case PAUSE -> machine.pause();
        case CUT_OFF -> network.isolate(machine);
        case DEAF -> nodes.forEach(it -> network.cut(it.machine(), machine));
        case MUTE -> nodes.forEach(it -> network.cut(machine, it.machine()));
        case SLOW_NETWORK ->
            network.impair(machine, dice.between(0, SECOND), dice.pick(List.of(0.0, 0.1)));
        case SLOW_DISK -> machine.disk().syncTime(dice.scale(50 * MILLISECOND, SECOND));
        case FULL_DISK -> machine.disk().leaveFree(0);
        case WIPE -> {
          machine.kill();
          machine.disk().wipe();
        }
      }
      story.append("%s of %s for %d ms; ".formatted(fault, node, nanos / MILLISECOND));
      shop.world.after(nanos, () -> mend(node));
      calmAt = Math.max(calmAt, shop.world.now() + nanos);
      return shop.world.now() + nanos;
    }

    private void mend(SimNode node) {
      Machine machine = node.machine();
      shop.world.network().heal(machine);
      shop.world.network().mend(machine);
      machine.resume();
      machine.disk().syncTime(400_000);
      followSlowSyncs(machine.disk());
      machine.disk().leaveFree(SimDisk.PLENTY);
      if (!node.isRunning()) {
        machine.kill();
        node.start();
      }
    }

    private void followSlowSyncs(SimDisk disk) {
      if (disk.isInASlowerSync()) {
        slowSyncsEndedAt = shop.world.now();
        shop.world.after(10 * MILLISECOND, () -> followSlowSyncs(disk));
      }
    }

    void assertBriefSince(long nanos) {
      shop.world.runFor(calmAt - shop.world.now() + 6 * SECOND);
      shop.close();
      // Two faults may leave a log waiting for a slow disk's last sync. It has a second after that.
      long since = nanos == 0 ? 0 : Math.max(nanos, slowSyncsEndedAt - 4 * SECOND);
      for (Traffic each : traffic) {
        assertThat(each.acknowledgements().beyond(since).longest())
            .as(story.toString())
            .isLessThan(BRIEF_MILLIS);
      }
    }
  }
}
