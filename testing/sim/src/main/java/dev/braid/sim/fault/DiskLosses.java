package dev.braid.sim.fault;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Wipes, damages, rolls back and replaces disks. A disk may be lost at any moment, but within
 * promise 1: no second one is, until the cluster has been whole again.
 */
final class DiskLosses {
  private final World world;
  private final Target target;
  private final Dice dice;
  private final ActiveFaults active;
  private final ProcessFaults processes;
  private final Map<Machine, SimDisk.Backup> backups = new LinkedHashMap<>();

  /** The disks that were taken out. Once none is lost, their successors have taken part. */
  private final Map<Machine, SimDisk.Backup> replaced = new LinkedHashMap<>();

  /** The node whose disk has not survived, or null. */
  private Machine lost;

  /** Whether that disk may pass for a sound one, so that vouching for it would be false. */
  private boolean stale;

  /** Damage may lie unnoticed for any time, so after it no other disk is lost. */
  private boolean damaged;

  /** Whether the lost node has a second disk that may yet take the place of the one in use. */
  private boolean twoDisks;

  /** Whether a second node has lost its disk, so that neither may lose another. */
  private boolean twoNodes;

  private long sparedUntil;

  DiskLosses(World world, Target target, Dice dice, ActiveFaults active, ProcessFaults processes) {
    this.world = world;
    this.target = target;
    this.dice = dice;
    this.active = active;
    this.processes = processes;
  }

  void backUp(Machine node) {
    if (!twoDisks) {
      backups.put(node, node.disk().backUp());
    }
  }

  /** Strikes the disk that is already lost, if there is one. */
  void lose(Fault fault, Machine wanted) {
    Machine node = lost == null ? wanted : lost;
    if (twoDisks || twoNodes || world.now() < sparedUntil || !target.mayLose(node)) {
      return;
    }
    boolean first = lost == null;
    lost = node;
    switch (fault) {
      case DAMAGE -> damage(node);
      case READ_ERROR -> makeUnreadable(node);
      case LATE_REPAIR -> spoilOutsideMessages(node);
      case ROLLBACK -> rollBack(node);
      case UNMOUNT -> unmount(node, first);
      case DESTROY -> destroy(node);
      case REUSED_ID -> reuseId(node, false);
      case CLONED_DISK -> reuseId(node, true);
      case READMITTED_DISK -> readmit(node, first);
      case REUSED_ADDRESS -> reuseAddress(node);
      default -> wipe(node);
    }
  }

  private void wipe(Machine node) {
    processes.crash(node);
    node.disk().wipe();
  }

  private void damage(Machine node) {
    if (dice.nextBoolean()) {
      processes.crash(node);
    }
    damaged |= node.disk().damage(dice.pick(List.of(SimDisk.Damage.values())), (_, _) -> true);
    stale = true;
  }

  /**
   * Spoils the first header of each segment, or adds bytes after its end, which a restart notices
   * at once. Such a segment can still be compacted while it awaits its repair.
   */
  private void spoilOutsideMessages(Machine node) {
    boolean atEnd = dice.nextBoolean();
    if (atEnd) {
      node.kill();
      processes.restartSoon(node);
    } else if (dice.nextBoolean()) {
      processes.crash(node); // Its scrubber starts again, and soon.
    }
    for (String folder : node.disk().folders()) {
      Files files = (Files) node.disk().open(folder);
      for (String file : files.list()) {
        if ((atEnd ? file.endsWith(".log") : file.matches("\\d+\\.log"))
            && files.size(file.replace(".log", ".index")) > 0
            && files.size(file) > 4) {
          int at = atEnd ? (int) files.size(file) : 0;
          node.disk().spoil(folder, file, at, at + 4, false);
          damaged = true;
          stale = true;
        }
      }
    }
  }

  /** A read error never passes for a sound disk, so an operator's word must not revive it. */
  private void makeUnreadable(Machine node) {
    processes.crash(node);
    boolean segments = dice.nextBoolean();
    for (int files = dice.between(1, 4); files > 0; files--) {
      damaged |=
          node.disk()
              .damage(SimDisk.Damage.UNREADABLE, (_, file) -> !segments || file.endsWith(".log"));
    }
  }

  private void rollBack(Machine node) {
    wipe(node);
    if (backups.containsKey(node)) {
      stale = true;
      node.disk().restore(backups.get(node));
    }
  }

  /**
   * Starts nodes on empty mount points, and later again on their volumes. The last of them may have
   * taken part meanwhile, and is then rolled back. Two may do this only if every log is on both.
   */
  private void unmount(Machine node, boolean noneLost) {
    List<Machine> others = new ArrayList<>(target.nodes());
    others.remove(node);
    Collections.shuffle(others, dice);
    List<Machine> unmounted = new ArrayList<>();
    if (noneLost && others.size() == 2 && target.hasFormed()) {
      unmounted.addAll(others.subList(0, dice.pick(List.of(0, 1, 1, 2))));
    }
    unmounted.add(node);
    twoDisks = true;
    stale = true;
    unmounted.forEach(Machine::losePower);
    long nanos = 0;
    for (Machine machine : unmounted) {
      SimDisk.Backup volume = machine.disk().unmount();
      processes.restartSoon(machine);
      nanos += active.duration();
      active.healAfter(
          nanos,
          () -> {
            machine.kill();
            machine.disk().restore(volume);
            twoDisks &= machine != node;
          });
    }
  }

  /**
   * The first time, a node's disk is replaced. The next, the node returns to the old disk just as
   * another is wiped, while the third lacks what those two have saved. The disk in between and the
   * third survive, so nothing may be lost. That needs every log to be on all three.
   */
  private void readmit(Machine wanted, boolean noneLost) {
    List<Machine> nodes = new ArrayList<>(target.nodes());
    Machine node = nodes.stream().filter(replaced::containsKey).findFirst().orElse(null);
    if (node == null || !noneLost || nodes.size() != 3 || !target.hasFormed()) {
      processes.crash(wanted);
      replaced.put(wanted, wanted.disk().unmount());
      return;
    }
    nodes.remove(node);
    Collections.shuffle(nodes, dice);
    Machine behind = nodes.getLast();
    lost = node;
    twoDisks = true;
    twoNodes = true;
    stale = true;
    Runnable unblock =
        world
            .network()
            .block("to and from " + behind, (from, to) -> from == behind || to == behind);
    long lag = dice.scale(10 * Clock.MILLISECOND, 2 * Clock.SECOND);
    SimDisk.Backup[] successor = {null};
    Runnable swap =
        () -> {
          unblock.run();
          for (Machine machine : List.of(node, nodes.getFirst())) {
            machine.losePower();
            processes.restartSoon(machine);
          }
          nodes.getFirst().disk().wipe();
          successor[0] = node.disk().unmount();
          node.disk().restore(replaced.remove(node));
        };
    active.healAfter(lag, swap);
    active.healAfter(
        lag + active.duration(),
        () -> {
          node.kill();
          node.disk().restore(successor[0]);
          twoDisks = false;
        });
  }

  private boolean destroy(Machine node) {
    wipe(node);
    return target.destroy(node);
  }

  /**
   * A node is replaced under its own ID while its old process lives on: cut off at first, or not,
   * and then across a partition from its replacement.
   */
  private void reuseId(Machine old, boolean cloned) {
    Machine twin = target.replace(old).orElse(null);
    if (twin == null) {
      return;
    } else if (cloned) {
      twin.kill();
      twin.disk().restore(old.disk().backUp());
      processes.restartSoon(twin);
    }
    lost = twin;
    twoDisks = true;
    stale = true;
    long returnsAt = world.now() + (dice.chance(0.8) ? active.duration() : 0);
    List<Machine> left = new ArrayList<>(List.of(old));
    List<Machine> right = new ArrayList<>();
    if (dice.chance(0.7)) {
      target.nodes().forEach(node -> (node == twin || dice.nextBoolean() ? right : left).add(node));
    }
    Runnable unblock =
        world
            .network()
            .block(
                old + " until " + returnsAt / 1e9 + ", and then " + left + " <-> " + right,
                (from, to) ->
                    world.now() < returnsAt
                        ? from == old || to == old
                        : (left.contains(from) && right.contains(to))
                            || (left.contains(to) && right.contains(from)));
    active.healAfter(
        returnsAt - world.now() + active.duration(),
        () -> {
          old.kill();
          unblock.run();
          twoDisks = false;
        });
  }

  private void reuseAddress(Machine node) {
    if (destroy(node)) {
      active.healLater(target.foundAnotherClusterOn(node));
    }
  }

  /** Notices when the lost disk has been made good. */
  void review() {
    if (lost != null && !damaged && !twoDisks && target.isWhole()) {
      world.say("the loss of " + lost + "'s disk is repaired");
      lost = null;
      stale = false;
      twoNodes = false;
    }
  }

  boolean isAnyLost() {
    return lost != null;
  }

  /** While two disks may act as one node, no node's counts as intact. */
  boolean isIntact(Machine node) {
    return node != lost && !twoDisks && !twoNodes;
  }

  void spareUntil(long nanos) {
    sparedUntil = nanos;
  }

  boolean mayBeVouchedFor(Machine node) {
    return node != lost || !stale;
  }
}
