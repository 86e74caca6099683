package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Groups of different speeds, whose workers batch, join, leave, pause, hang, throw and crash. */
final class Workers {
  private record GroupMembers(
      SimGroup group, long costNanos, Consumer<SimWorker> handler, List<SimWorker> workers) {}

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final List<GroupMembers> teams = new ArrayList<>();
  private final List<SimWorker> joining = new ArrayList<>();
  private double throwChance;

  Workers(SimCluster cluster, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    this.throwChance = dice.pick(List.of(0.0, 0.0, 0.01));
    form(cluster.group(Orders.TOPIC, "ledger"));
    if (dice.chance(0.25)) {
      GroupSettings settings = new GroupSettings(GroupSettings.BEGINNING, dice.nextBoolean());
      form(cluster.group(Orders.TOPIC, "fraud", settings));
    }
  }

  void form(SimGroup group) {
    form(group, worker -> worker.accepting(_ -> !dice.chance(throwChance)));
  }

  /** With a handler that the caller sets up for each worker. */
  void form(SimGroup group, Consumer<SimWorker> handler) {
    GroupMembers team =
        new GroupMembers(group, dice.scale(20_000, 5 * MILLISECOND), handler, new ArrayList<>());
    teams.add(team);
    for (int i = dice.between(0, 4); i > 0; i--) {
      hire(team);
    }
  }

  private void hire(GroupMembers team) {
    HandlerLimits limits =
        new HandlerLimits(
            dice.pick(List.of(1, 1, 5, 500)),
            dice.pick(List.of(1, 1, 3, 64)),
            dice.pick(List.of(4 * SECOND, SimWorker.HANDLER_TIMEOUT_NANOS)),
            dice.pick(List.of(256 << 10, 32 << 20)));
    SimWorker worker = cluster.worker(team.group, limits).costing(team.costNanos);
    team.handler.accept(worker);
    team.workers.add(worker);
  }

  void churnUntil(long end, long stretch) {
    long gapNanos = stretch * dice.scale(200 * MILLISECOND, 10 * SECOND);
    world.repeatUntil(end, gapNanos, dice, () -> change(dice.pick(teams)));
  }

  private void change(GroupMembers team) {
    if (team.workers.isEmpty() || (team.workers.size() < 5 && dice.chance(0.4))) {
      hire(team);
      return;
    }
    int index = dice.nextInt(team.workers.size());
    switch (dice.nextInt(4)) {
      case 0 -> team.workers.remove(index).leave();
      case 1 -> team.workers.remove(index).crash();
      case 2 -> team.workers.get(index).slowNextCall(dice.scale(100 * MILLISECOND, 8 * SECOND));
      default -> team.workers.get(index).setPaused(dice.nextBoolean());
    }
  }

  /** Leaves every group with a worker that works. */
  void settle() {
    throwChance = 0;
    for (GroupMembers team : teams) {
      // One that has yet to join may be about to time out, so it gets a colleague.
      team.workers.stream().filter(worker -> !worker.isReady()).forEach(joining::add);
      team.workers.removeIf(worker -> worker.isStopped() || !worker.isReady());
      if (team.workers.isEmpty()) {
        hire(team);
      }
      team.workers.getFirst().setPaused(false);
    }
  }

  /** Once the cluster is whole, a worker that has a failover's time left to join must do so. */
  void requireJoined() {
    for (SimWorker worker : joining) {
      if (worker.joinDeadline() - world.now() > 5 * SECOND) {
        cluster.await(worker.machine() + " has joined", worker::isReady);
      }
    }
  }

  /** Seeks the first group back to the beginning, once all its progress is committed. */
  void replay() {
    SimGroup group = teams.getFirst().group;
    cluster.await("the group is at rest", this::isAtRest);
    world.runFor(SECOND);
    group.forget();
    cluster
        .admin()
        .call(
            new Operation.SeekGroup(group.topic(), group.name(), GroupSettings.BEGINNING),
            Result.Done.class);
  }

  private boolean isAtRest() {
    return cluster.nodes().stream()
        .filter(SimNode::isReady)
        .flatMap(node -> node.broker().report().lanes().stream())
        .flatMap(lane -> lane.cursors().stream())
        .allMatch(cursor -> cursor.lagMessages() == 0);
  }

  boolean hasJoined(SimGroup group) {
    return teamOf(group).workers.stream().anyMatch(SimWorker::isReady);
  }

  /** For a group that was deleted and created again. Its old workers are left to find out. */
  void replace(SimGroup group) {
    GroupMembers team = teamOf(group);
    team.workers.clear();
    hire(team);
  }

  private GroupMembers teamOf(SimGroup group) {
    return teams.stream().filter(team -> team.group == group).findFirst().orElseThrow();
  }
}
