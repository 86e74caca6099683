package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/** Slows and fills disks, and fails their syncs. None of this loses what was synced. */
final class DiskFaults {
  private final World world;
  private final Target target;
  private final Dice dice;
  private final ActiveFaults active;
  private final ProcessFaults processes;
  private final long syncNanos;

  /** Each node once for every fault that slows or fills its disk. */
  private final List<Machine> hampered = new ArrayList<>();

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
    hamperUntil(node, () -> node.disk().syncTime(syncNanos));
  }

  /** Another program takes nearly all the free space, and later gives back what it took. */
  void fill(Machine node) {
    SimDisk disk = node.disk();
    long taken = Math.max(0, disk.freeBytes() - dice.scale(1, 1 << 20));
    disk.leaveFree(disk.freeBytes() - taken);
    hamperUntil(node, () -> disk.leaveFree(disk.freeBytes() + taken));
  }

  private void hamperUntil(Machine node, Runnable heal) {
    hampered.add(node);
    active.healLater(
        () -> {
          hampered.remove(node);
          heal.run();
        });
  }

  boolean isSlowOrFull(Machine node) {
    return hampered.contains(node) || node.disk().isInASlowerSync();
  }

  void failSync(Machine node) {
    processes.takeDown(node, () -> node.disk().failNextSync(true));
    active.healLater(() -> node.disk().failNextSync(false));
  }
}
