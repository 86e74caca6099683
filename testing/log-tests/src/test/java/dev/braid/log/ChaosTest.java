package dev.braid.log;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults under load. Only one disk is ever wiped, rolled back or damaged, so two survive.
 */
class ChaosTest {
  private static final int FAULTS = 25;

  static LongStream seeds() {
    return LongStream.range(Long.getLong("firstSeed", 0), Long.getLong("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsLostAndAllRecovers(long seed) {
    Cluster cluster = new Cluster(seed, 3, Cluster.CRAMPED);
    cluster.retainedSegments = seed % 2 == 0 ? 3 : 20;
    Dice dice = cluster.world.dice().fork();
    Node unreliable = dice.pick(cluster.nodes);
    SimDisk.Backup backup = unreliable.disk.backUp();
    for (int i = 0; i < FAULTS; i++) {
      cluster.offer(dice.between(1, 120));
      cluster.world.runFor(dice.scale(MILLISECOND, 3 * SECOND));
      strike(cluster, dice, unreliable, backup);
      backup = dice.chance(0.2) ? unreliable.disk.backUp() : backup;
      cluster.nodes.stream().filter(node -> !node.isUp() && dice.chance(0.6)).forEach(Node::start);
    }

    cluster.heal();
    cluster.nodes.forEach(node -> node.disk.syncTime(MILLISECOND / 2));
    cluster.nodes.forEach(node -> node.machine.resume());
    cluster.nodes.stream().filter(node -> !node.isUp()).forEach(Node::start);
    cluster.write(30);
    cluster.awaitAgreement();
    cluster.world.runFor(30 * SECOND); // For the scrub.
    for (Node node : cluster.nodes) {
      assertThat(node.role()).isIn(Role.LEADER, Role.FOLLOWER);
      assertThat(node.segments()).isEqualTo(cluster.node(1).segments());
    }
  }

  private static void strike(Cluster cluster, Dice dice, Node unreliable, SimDisk.Backup backup) {
    Node node = dice.nextBoolean() ? cluster.leader().orElse(unreliable) : dice.pick(cluster.nodes);
    switch (dice.nextInt(13)) {
      case 0 -> node.machine.kill();
      case 1 -> node.machine.losePower();
      case 2 -> cluster.nodes.forEach(each -> each.machine.losePower());
      case 3 -> cluster.isolate(node);
      case 4 -> cluster.lose = letter -> letter.to() == node;
      case 5 -> cluster.lose = letter -> dice.chance(0.1);
      case 6 -> node.disk.syncTime(dice.scale(MILLISECOND / 4, 200 * MILLISECOND));
      case 7 -> node.machine.pause();
      case 8 ->
          cluster.want(List.of(node, next(cluster, node), next(cluster, next(cluster, node))));
      case 9 -> {
        unreliable.machine.kill();
        if (dice.nextBoolean()) {
          unreliable.disk.wipe();
        } else {
          unreliable.disk.restore(backup);
        }
      }
      case 10 -> {
        unreliable.machine.kill();
        unreliable.disk.damage(dice.pick(List.of(SimDisk.Damage.values())), (folder, file) -> true);
      }
      default -> {
        cluster.heal();
        cluster.nodes.forEach(each -> each.machine.resume());
      }
    }
  }

  private static Node next(Cluster cluster, Node node) {
    return cluster.node(node.id.node() % 3 + 1);
  }
}
