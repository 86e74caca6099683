package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import dev.braid.sim.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Carries out a {@link FaultPlan}. Faults strike at random times, and also just after a node logs a
 * line, sends a frame or restarts, or an operator gives a command ({@link Triggers}). So each step
 * of a drain, a refill or a seal gets its share.
 */
public final class Nemesis {
  private static final long WATCH_NANOS = 100 * MILLISECOND;

  private static final long VOUCH_NANOS = 1_100 * MILLISECOND;

  /** Single faults are further apart than a write may wait, so that no write meets two. */
  private static final long APART_NANOS = 5 * SECOND;

  private final World world;
  private final SimNetwork network;
  private final Target target;
  private final FaultPlan plan;
  private final Dice dice;
  private final ActiveFaults active;
  private final ProcessFaults processes;
  private final NetworkFaults links;
  private final DiskFaults disks;
  private final DiskLosses losses;
  private final Triggers triggers;
  private final Set<Fault> used = EnumSet.noneOf(Fault.class);
  private Runnable onStrike = () -> {};
  private long endAt;
  private long faultyAt = -APART_NANOS;
  private long struckAt;
  private boolean lastWasWide;
  private long wideAt = -1;

  public Nemesis(World world, Target target, FaultPlan plan) {
    this.world = world;
    this.network = world.network();
    this.target = target;
    this.plan = plan;
    this.dice = world.dice().fork();
    this.active = new ActiveFaults(world, dice, plan);
    this.processes =
        new ProcessFaults(world, target, dice, active, plan, node -> aimAt(node, "restart"));
    this.links = new NetworkFaults(network, target, dice, active);
    this.disks = new DiskFaults(world, target, dice, active, processes);
    this.losses = new DiskLosses(world, target, dice, active, processes);
    this.triggers = new Triggers(plan, dice.fork());
    network.latency(dice.scale(50_000, 3 * MILLISECOND));
    network.writableBytes((int) dice.scale(4 << 10, 1 << 20));
    world.watch(this::aimAt);
    network.tap(this::aimAt);
    watch();
  }

  /** Runs the world under faults for this long, and then heals all that can be healed. */
  public void runFor(long nanos) {
    world.say("faults begin: " + plan);
    endAt = world.now() + nanos;
    network.stallChance(dice.pick(List.of(0.0, 0.0, 0.001, 0.01)));
    world.repeatUntil(endAt, plan.gapNanos(), dice, this::strike);
    world.runFor(nanos);
    world.say("faults end");
    network.stallChance(0);
    active.healAll();
    processes.restartStopped();
  }

  /** Some nodes of a new cluster are started late, by up to this long. */
  public void delayStarts(long nanos) {
    for (Machine node : target.nodes()) {
      if (dice.chance(0.25)) {
        node.kill();
        processes.holdDown(node, dice.between(0, nanos));
      }
    }
  }

  private void strike() {
    strike(dice.pick(plan.mix()), dice.pick(target.nodes()), dice.pick(target.nodes()));
  }

  /** May strike in the next moments, because of an event on this machine. */
  public void aimAt(Machine machine, String event) {
    if (isAiming() && triggers.firesAt(event)) {
      strikeSoon(dice.chance(0.6) ? machine : dice.pick(target.nodes()), dice.pick(target.nodes()));
    }
  }

  private long aimAt(SimNetwork.Frame frame) {
    if (isAiming() && triggers.firesAt(frame.bytes())) {
      boolean sender = dice.nextBoolean();
      strikeSoon(sender ? frame.from() : frame.to(), sender ? frame.to() : frame.from());
    }
    return 0;
  }

  private boolean isAiming() {
    return plan.aimChance() > 0 && world.now() < endAt && !isResting();
  }

  private void strikeSoon(Machine machine, Machine other) {
    world.after(
        dice.scale(1_000, 100 * MILLISECOND),
        () -> strike(dice.pick(plan.mix()), asNode(machine), asNode(other)));
  }

  private Machine asNode(Machine machine) {
    List<Machine> nodes = target.nodes();
    return machine != null && nodes.contains(machine) ? machine : dice.pick(nodes);
  }

  /** Runs the task after each fault has struck. */
  public void onStrike(Runnable task) {
    onStrike = task;
  }

  /** False if the node's disk may have lost data without a trace, as an old copy has. */
  public boolean mayBeVouchedFor(Machine node) {
    return losses.mayBeVouchedFor(node);
  }

  /** An operator has vouched, truly. No disk is lost until that has been delivered or given up. */
  public void onVouch() {
    losses.spareUntil(world.now() + VOUCH_NANOS);
  }

  /** Whether the node's disk is intact, and neither slow nor full. */
  public boolean hasSoundDisk(Machine node) {
    return losses.isIntact(node) && !disks.isSlowOrFull(node);
  }

  public boolean hasSlowOrFullDisk(Machine node) {
    return disks.isSlowOrFull(node);
  }

  /** Whether at most one node or link has been at fault since then. */
  public boolean isOneAtFaultSince(long nanos) {
    return isSingle() && wideAt < nanos;
  }

  /** Whether faults may overlap, and one has struck or healed since then. */
  public boolean hasAddedAFaultSince(long nanos) {
    return !isSingle() && Math.max(struckAt, active.healedAt()) > nanos;
  }

  /** The kinds of fault that have struck. */
  public Set<Fault> used() {
    return used;
  }

  private void watch() {
    losses.review();
    processes.restartStopped();
    if (lastWasWide && !active.isEmpty()) {
      wideAt = world.now() + WATCH_NANOS;
    }
    if (world.now() < endAt) {
      if (plan.mix().contains(Fault.ROLLBACK) && dice.chance(0.3 / plan.stretch())) {
        losses.backUp(dice.pick(target.nodes()));
      }
      if (isSingle() && !hasHealed()) {
        faultyAt = world.now();
      }
    }
    world.after(WATCH_NANOS, this::watch);
  }

  private boolean hasHealed() {
    return active.isEmpty() && !losses.isAnyLost() && (!isResting() || target.isWhole());
  }

  private boolean isSingle() {
    return plan.style() == FaultPlan.Style.SINGLE;
  }

  private boolean isResting() {
    return isSingle() && world.now() - faultyAt < APART_NANOS;
  }

  /** A fault of a link strikes the one between the node and its peer. */
  private void strike(Fault fault, Machine node, Machine peer) {
    if (world.now() >= endAt || isResting() || !target.nodes().contains(node)) {
      return;
    }
    used.add(fault);
    faultyAt = world.now();
    struckAt = world.now();
    lastWasWide = fault.isWide();
    wideAt = lastWasWide ? world.now() + WATCH_NANOS : wideAt;
    switch (fault) {
      case KILL -> processes.takeDown(node, node::kill);
      case POWER_LOSS -> processes.takeDown(node, node::losePower);
      case BLACKOUT -> target.nodes().forEach(this::losePowerSoon);
      case OUTAGE -> processes.outage(node);
      case PAUSE -> processes.pause(node);
      case RESTART -> restart(node);
      case WRONG_CLOCK -> processes.setClockWrong(node);
      case ISOLATE -> links.isolate(node);
      case ONE_WAY -> links.cutOneWay(node);
      case PARTITION -> links.partition(node);
      case BRIDGE -> links.bridge(node, peer);
      case CLOSED_PORT -> links.closePort(node);
      case UNREACHABLE_NODE -> target.addSpareNode().ifPresent(links::closePortForGood);
      case CLIENTS_CUT -> links.cutClients(node);
      case LATE_COPIES -> links.delayClientsFrames();
      case RESET -> network.reset(node, peer);
      case BLACK_HOLE -> network.blackHole(node, peer);
      case SLOW_NETWORK -> links.slowDown(node);
      case SLOW_DISK -> disks.slowDown(node);
      case FULL_DISK -> disks.fill(node);
      case FAILED_SYNC -> disks.failSync(node);
      case DAMAGE, READ_ERROR, WIPE, ROLLBACK, UNMOUNT, DESTROY, REUSED_ID, REUSED_ADDRESS ->
          losses.lose(fault, node);
      case LATE_REPAIR -> {
        losses.lose(fault, node);
        links.delayListsOfSegments();
      }
      case CLONED_DISK, READMITTED_DISK -> losses.lose(fault, node);
      case CLIENT -> harassClient(node);
    }
    onStrike.run();
  }

  /**
   * An operator may restart several nodes at once, so that a leader hands over to one that stops.
   */
  private void restart(Machine node) {
    processes.takeDown(node, () -> target.stop(node));
    if (dice.chance(0.3)) {
      Machine next = dice.pick(target.nodes());
      world.after(dice.scale(1_000, 50 * MILLISECOND), () -> strike(Fault.RESTART, next, next));
    }
  }

  private void losePowerSoon(Machine node) {
    world.after(dice.scale(1_000, 5 * MILLISECOND), () -> strike(Fault.POWER_LOSS, node, node));
  }

  private void harassClient(Machine node) {
    if (target.clients().isEmpty()) {
      return;
    }
    Machine client = dice.pick(target.clients());
    switch (dice.nextInt(6)) {
      case 0 -> processes.pause(client);
      case 1 -> links.isolate(client);
      case 2 -> links.cut(List.of(node), List.of(client));
      case 3 -> links.cut(List.of(client), List.of(node));
      case 4 -> network.blackHole(client, node);
      default -> network.reset(client, node);
    }
  }
}
