package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Slows, fills and loses disks. A disk may be lost at any moment, but within promise 1: no second
 * one is, until the cluster has been whole again.
 */
final class DiskFaults {
  private final World world;
  private final Target target;
  private final Dice dice;
  private final ActiveFaults active;
  private final ProcessFaults processes;
  private final long syncNanos;
  private final Map<Machine, SimDisk.Backup> backups = new LinkedHashMap<>();

  /** The node whose disk has not survived, or null. */
  private Machine lost;

  /** Whether that disk may pass for a sound one, so that vouching for it would be false. */
  private boolean stale;

  /** Damage may lie unnoticed for any time, so after it no other disk is lost. */
  private boolean damaged;

  private long sparedUntil;

  DiskFaults(World world, Target target, Dice dice, ActiveFaults active, ProcessFaults processes) {
    this.world = world;
    this.target = target;
    this.dice = dice;
    this.active = active;
    this.processes = processes;
    this.syncNanos = dice.scale(100_000, 4 * MILLISECOND);
    target.nodes().forEach(node -> node.disk().syncTime(syncNanos));
  }

  void slowDown(Machine node) {
    long nanos = dice.scale(10 * MILLISECOND, SECOND);
    world.say(node + " takes " + nanos / MILLISECOND + " ms to sync");
    node.disk().syncTime(nanos);
    active.healLater(() -> node.disk().syncTime(syncNanos));
  }

  /** Another program takes nearly all the free space, and later gives back what it took. */
  void fill(Machine node) {
    SimDisk disk = node.disk();
    long taken = Math.max(0, disk.freeBytes() - dice.scale(1, 1 << 20));
    disk.leaveFree(disk.freeBytes() - taken);
    active.healLater(() -> disk.leaveFree(disk.freeBytes() + taken));
  }

  void failSync(Machine node) {
    processes.takeDown(node, () -> node.disk().failNextSync(true));
    active.healLater(() -> node.disk().failNextSync(false));
  }

  void backUp(Machine node) {
    backups.put(node, node.disk().backUp());
  }

  /** Strikes the disk that is already lost, if there is one. */
  void lose(Fault fault, Machine wanted) {
    Machine node = lost == null ? wanted : lost;
    if (world.now() < sparedUntil
        || !target.mayLose(node)
        || !(lost != null || Pending.MEMBERS.isOn() || target.isWhole())) {
      return;
    }
    lost = node;
    if (fault != Fault.DAMAGE || dice.nextBoolean()) {
      processes.crash(node);
    }
    if (fault == Fault.DAMAGE) {
      damaged |= node.disk().damage(dice.pick(List.of(SimDisk.Damage.values())), (_, _) -> true);
    } else if (fault == Fault.DESTROY && target.destroy(node)) {
      world.say(node + " is gone for good");
    } else if (fault == Fault.ROLLBACK && backups.containsKey(node)) {
      stale = true;
      node.disk().restore(backups.get(node));
    } else {
      node.disk().wipe();
    }
  }

  /** Notices when the lost disk has been made good. */
  void review() {
    if (lost != null && !damaged && target.isWhole()) {
      world.say("the loss of " + lost + "'s disk is repaired");
      lost = null;
      stale = false;
    }
  }

  boolean isAnyLost() {
    return lost != null;
  }

  void spareUntil(long nanos) {
    sparedUntil = nanos;
  }

  boolean mayBeVouchedFor(Machine node) {
    return node != lost || !(stale || damaged);
  }
}
