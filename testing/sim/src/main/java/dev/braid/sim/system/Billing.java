package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Promise;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * A group whose handlers fail: some messages are poison, some workers are broken, and the database
 * goes down once. An operator skips, dead-letters and releases. In the end everything is fixed and
 * released, and the group is owed every message that was not skipped, in order.
 */
final class Billing {
  private static final String GROUP = "billing";
  private static final String DEAD_LETTERS = "billing.dead";
  private static final String POISON = "poison";

  private final SimCluster cluster;
  private final World world;
  private final Commands commands;
  private final Dice dice;
  private final SimGroup group;
  private final int poisonOneIn;
  private final double brokenChance;
  private final Set<SubKey> fixed = new HashSet<>();
  private final Set<MessageId> skipped = new HashSet<>();
  private final Set<SubKey> deadLetteredByHand = new HashSet<>();
  private boolean outage;
  private boolean healed;

  /** Runs the world until the group exists. */
  Billing(SimCluster cluster, Commands commands, Workers workers, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.commands = commands;
    this.dice = dice;
    this.poisonOneIn = (int) dice.scale(10, 500);
    this.brokenChance = dice.pick(List.of(0.0, 0.3));
    this.group =
        cluster.group(
            Orders.TOPIC, GROUP, new GroupSettings(GroupSettings.BEGINNING, dice.chance(0.7)));
    int attempts = dice.pick(List.of(DeadLetterPolicy.MANUAL, 2, 2, 4));
    cluster
        .admin()
        .call(
            new Operation.SetDeadLetters(Orders.TOPIC, GROUP, DEAD_LETTERS, attempts),
            Result.Done.class);
    if (dice.chance(0.3)) {
      group.mayPass(_ -> true); // In an outage, any sub-key may be stuck.
      cluster.admin().call(new Operation.PassStuck(Orders.TOPIC, GROUP, true), Result.Done.class);
    }
    workers.form(group, this::configure);
  }

  private void configure(SimWorker worker) {
    boolean broken = dice.chance(brokenChance);
    worker
        .accepting(delivery -> healed || !(broken || outage || isRejected(delivery)))
        .throwing(
            delivery ->
                isPoison(delivery.id())
                    ? new PoisonMessageException(POISON)
                    : new Exception("no database"));
  }

  private boolean isPoison(MessageId id) {
    return Math.floorMod(id.producer() + 7_919 * id.counter(), poisonOneIn) == 0;
  }

  private boolean isRejected(Delivery delivery) {
    return isPoison(delivery.id())
        && (skipped.contains(delivery.id()) || !fixed.contains(SubKey.of(delivery.message())));
  }

  void failUntil(long end, long stretch) {
    if (dice.nextBoolean()) {
      long start = dice.between(0, end - world.now());
      world.after(start, () -> outage = true);
      world.after(start + stretch * dice.scale(50 * MILLISECOND, 5 * SECOND), () -> outage = false);
    }
    world.repeatUntil(end, stretch * dice.scale(50 * MILLISECOND, SECOND), dice, this::operate);
  }

  private void operate() {
    forEachCursor(
        (lane, cursor) -> {
          cursor.stuck().forEach(stuck -> resolve(lane, cursor.group(), stuck.failure()));
          for (ParkedSubKey parked : cursor.parked()) {
            requirePoison(parked);
            if (dice.chance(0.1)) {
              if (dice.chance(0.7)) {
                fixed.add(parked.subKey());
              }
              commands.send(new Operation.ReleaseSubKey(lane, cursor.group(), parked.id(), 0));
            }
          }
        });
    if (dice.chance(0.05)) {
      ClusterView view = dice.pick(cluster.nodes()).broker().view();
      view.topic(DEAD_LETTERS)
          .ifPresent(
              topic ->
                  commands.send(
                      new Operation.MoveLane(
                          view.openLanes(topic.id()).getFirst().id(),
                          dice.pick(view.logs()).id())));
    }
  }

  private void resolve(long lane, int groupId, Failure failure) {
    if (!isPoison(failure.id()) || dice.chance(0.6)) {
      return;
    } else if (fixed.contains(failure.subKey()) || dice.chance(0.7)) {
      deadLetteredByHand.add(failure.subKey());
      commands.send(new Operation.DeadLetterMessage(lane, groupId, failure.id()));
    } else {
      skipped.add(failure.id());
      group.maySkip(failure.id());
      commands.send(new Operation.SkipMessage(lane, groupId, failure.id()));
    }
  }

  /**
   * A replay that cannot find its dead letters parks the sub-key too. If they are lost, it never
   * ends.
   */
  private void requirePoison(ParkedSubKey parked) {
    // The operator dead-letters only poison, but its last call may have timed out and not thrown.
    boolean byHand =
        parked.error().equals(Failure.TIMEOUT) && deadLetteredByHand.contains(parked.subKey());
    Promise.ONLY_POISON.require(
        byHand || parked.error().endsWith(POISON) || parked.error().startsWith("dead letter"),
        () -> parked + " was dead-lettered for a broken worker or an outage");
  }

  void heal() {
    healed = true;
  }

  /**
   * Once the cluster is whole. A lane lists what it inherits only when the group has come to it.
   */
  void releaseAll() {
    long[] nextAt = {world.now()};
    cluster.await(
        Promise.SAVED,
        () -> {
          if (world.now() >= nextAt[0]) {
            nextAt[0] = world.now() + SECOND / 4;
            forEachCursor(
                (lane, cursor) -> cursor.parked().forEach(it -> release(lane, cursor.group(), it)));
          }
          return cluster.history().pending() == 0 && group.hasCaughtUp() && isAllDelivered();
        },
        () -> GROUP + " is still owed messages");
  }

  private void release(long lane, int groupId, ParkedSubKey parked) {
    requirePoison(parked);
    if (parked.state() == ParkedSubKey.State.PARKED) {
      cluster.admin().start(new Operation.ReleaseSubKey(lane, groupId, parked.id(), 0), _ -> {});
    }
  }

  private boolean isAllDelivered() {
    List<NodeReport.OfCursor> cursors = new ArrayList<>();
    forEachCursor((_, cursor) -> cursors.add(cursor));
    return cluster.isWhole()
        && cursors.stream()
            .allMatch(
                it -> it.parked().isEmpty() && it.waitingFor().isEmpty() && it.lagMessages() == 0);
  }

  /** As the nodes that take themselves for leaders report them. */
  private void forEachCursor(BiConsumer<Long, NodeReport.OfCursor> action) {
    for (SimNode node : cluster.nodes().stream().filter(SimNode::isRunning).toList()) {
      Set<Integer> ids =
          node.broker().view().groups().stream()
              .filter(it -> it.name().equals(GROUP))
              .map(GroupInfo::id)
              .collect(Collectors.toSet());
      for (NodeReport.OfLane lane : node.broker().report().lanes()) {
        lane.cursors().stream()
            .filter(it -> ids.contains(it.group()))
            .forEach(it -> action.accept(lane.lane(), it));
      }
    }
  }
}
