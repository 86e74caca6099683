package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.SimNetwork;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Strikes at random, and at the moments when a node logs that something is afoot. Each seed uses
 * only some kinds of fault, since all of them together keep a cluster from getting anywhere.
 *
 * <p>It stays within promise 1: only one disk at a time has failed to survive.
 */
public final class Nemesis {
  /** How far a node's wall clock may be behind the truth. */
  public static final long MOST_LAG_MILLIS = 3_000;

  private static final long MOST_LEAD_MILLIS = 3_600_000;

  private static final long LONGEST_NANOS = 6 * SECOND;
  private static final long WATCH_NANOS = 100 * MILLISECOND;

  private final World world;
  private final SimNetwork network;
  private final Target target;
  private final Dice dice;
  private final List<Fault> arsenal = new ArrayList<>();
  private final Set<Fault> used = EnumSet.noneOf(Fault.class);
  private final Set<Runnable> undos = new LinkedHashSet<>();
  private final Map<Machine, SimDisk.Backup> backups = new LinkedHashMap<>();
  private final long syncNanos;
  private final long gapNanos;
  private final double aimChance;
  private boolean raging;

  /** The node whose disk has not survived, until the target is whole again. */
  private Machine unsound;

  /** Damage may lie unnoticed for any time; after it, or a node's end, no other disk is spoiled. */
  private boolean damaged;

  public Nemesis(World world, Target target) {
    this.world = world;
    this.network = world.network();
    this.target = target;
    this.dice = world.dice().fork();
    double share = dice.pick(List.of(0.15, 0.3, 0.6));
    for (Fault fault : Fault.values()) {
      for (int weight = dice.chance(share) ? dice.between(1, 4) : 0; weight > 0; weight--) {
        arsenal.add(fault);
      }
    }
    gapNanos = dice.scale(150 * MILLISECOND, 3 * SECOND);
    aimChance = dice.pick(List.of(0.0, 0.02, 0.1));
    syncNanos = dice.scale(100_000, 4 * MILLISECOND);
    network.latency(dice.scale(50_000, 3 * MILLISECOND));
    network.writableBytes((int) dice.scale(4 << 10, 1 << 20));
    target.nodes().forEach(node -> node.disk().syncTime(syncNanos));
  }

  /** The kinds of fault that have struck. */
  public Set<Fault> used() {
    return used;
  }

  public void unleash() {
    world.say("the nemesis wakes, with " + EnumSet.copyOf(withKill()));
    raging = true;
    network.stallChance(dice.pick(List.of(0.0, 0.0, 0.001, 0.01)));
    world.watch(this::aimAt);
    strikeLater();
    watch();
  }

  private List<Fault> withKill() {
    if (arsenal.isEmpty()) {
      arsenal.add(Fault.KILL);
    }
    return arsenal;
  }

  /** Undoes every fault that can be undone, and strikes no more. */
  public void calm() {
    world.say("the nemesis rests");
    raging = false;
    network.stallChance(0);
    List.copyOf(undos).forEach(this::undo);
  }

  private void strikeLater() {
    world.after(
        dice.between(0, 2 * gapNanos),
        () -> {
          if (raging) {
            strike(dice.pick(arsenal), dice.pick(target.nodes()));
            strikeLater();
          }
        });
  }

  private void aimAt(Machine speaker, String line) {
    if (raging && target.nodes().contains(speaker) && dice.chance(aimChance)) {
      Machine node = dice.chance(0.6) ? speaker : dice.pick(target.nodes());
      world.after(dice.scale(1_000, 20 * MILLISECOND), () -> strike(dice.pick(arsenal), node));
    }
  }

  /**
   * Takes backups, notices when a disk has been made good, and restarts nodes that have stopped.
   */
  private void watch() {
    if (unsound != null && !damaged && unsound.isUp() && target.isWhole()) {
      world.say(unsound + " has caught up");
      unsound = null;
    }
    Machine node = dice.pick(target.nodes());
    if (raging && arsenal.contains(Fault.ROLLBACK) && dice.chance(0.3)) {
      backups.put(node, node.disk().backUp());
    }
    if (!node.isUp() && undos.isEmpty()) {
      revive(node);
    }
    world.after(WATCH_NANOS, this::watch);
  }

  private void strike(Fault fault, Machine node) {
    if (!raging) {
      return;
    }
    used.add(fault);
    switch (fault) {
      case KILL -> takeDown(node, node::kill);
      case POWER_LOSS -> takeDown(node, node::losePower);
      case BLACKOUT -> target.nodes().forEach(this::losePowerSoon);
      case PAUSE -> during(node::pause, node::resume);
      case RESTART -> takeDown(node, () -> target.stop(node));
      case ISOLATE -> during(() -> network.isolate(node), () -> network.heal(node));
      case ONE_WAY -> during(() -> cutOneWay(node), () -> network.heal(node));
      case PARTITION -> during(() -> partition(node), network::heal);
      case RESET -> network.reset(node, dice.pick(target.nodes()));
      case BLACK_HOLE -> network.blackHole(node, dice.pick(target.nodes()));
      case SLOW_NETWORK -> during(() -> impair(node), () -> network.mend(node));
      case SLOW_DISK -> during(() -> slowDown(node), () -> node.disk().syncTime(syncNanos));
      case FULL_DISK ->
          during(
              () -> node.disk().leaveFree(dice.scale(1, 1 << 20)),
              () -> node.disk().leaveFree(SimDisk.PLENTY));
      case FAILED_SYNC -> failSync(node);
      case DAMAGE, WIPE, ROLLBACK -> spoil(fault, unsound == null ? node : unsound);
      case DESTROY -> destroy(node);
      case CLIENT -> harassClient(node);
    }
  }

  private void takeDown(Machine node, Runnable blow) {
    during(blow, () -> revive(node));
  }

  private void losePowerSoon(Machine node) {
    world.after(dice.scale(1_000, 5 * MILLISECOND), () -> strike(Fault.POWER_LOSS, node));
  }

  private void revive(Machine node) {
    if (!node.isUp() && target.nodes().contains(node)) {
      long skew =
          dice.nextBoolean() ? -dice.scale(1, MOST_LAG_MILLIS) : dice.scale(1, MOST_LEAD_MILLIS);
      node.skewWallClock(dice.nextBoolean() ? 0 : skew);
      target.start(node);
    }
  }

  private void cutOneWay(Machine node) {
    boolean deaf = dice.nextBoolean();
    for (Machine other : target.nodes()) {
      if (other != node && dice.chance(0.8)) {
        network.cut(deaf ? other : node, deaf ? node : other);
      }
    }
  }

  private void partition(Machine node) {
    List<List<Machine>> sides = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Machine machine : target.nodes()) {
      sides.get(machine == node ? 0 : dice.pick(List.of(0, 1, 1, 1, 2))).add(machine);
    }
    target.clients().forEach(client -> sides.get(dice.pick(List.of(0, 1, 2, 2))).add(client));
    network.partition(sides.get(0), sides.get(1));
  }

  private void impair(Machine node) {
    network.impair(
        node, dice.scale(10 * MILLISECOND, 400 * MILLISECOND), dice.pick(List.of(0.0, 0.1)));
  }

  private void slowDown(Machine node) {
    long nanos = dice.scale(10 * MILLISECOND, SECOND);
    world.say(node + " takes " + nanos / MILLISECOND + " ms to sync");
    node.disk().syncTime(nanos);
  }

  private void failSync(Machine node) {
    takeDown(node, () -> node.disk().failNextSync(true));
    undoLater(() -> node.disk().failNextSync(false));
  }

  private void spoil(Fault fault, Machine node) {
    if (target.nodes().size() < 3 || (unsound == null && !target.isWhole())) {
      return;
    }
    unsound = node;
    if (fault != Fault.DAMAGE || dice.nextBoolean()) {
      takeDown(node, dice.nextBoolean() ? node::kill : node::losePower);
    }
    if (fault == Fault.DAMAGE) {
      damaged |= node.disk().damage(dice.pick(List.of(SimDisk.Damage.values())), (a, b) -> true);
    } else if (fault == Fault.ROLLBACK && backups.containsKey(node)) {
      node.disk().restore(backups.get(node));
    } else {
      node.disk().wipe();
    }
  }

  private void destroy(Machine node) {
    if (unsound == null && target.isWhole() && target.destroy(node)) {
      unsound = node;
      damaged = true;
    }
  }

  private void harassClient(Machine node) {
    if (target.clients().isEmpty()) {
      return;
    }
    Machine client = dice.pick(target.clients());
    switch (dice.nextInt(6)) {
      case 0 -> during(client::pause, client::resume);
      case 1 -> during(() -> network.isolate(client), () -> network.heal(client));
      case 2 -> during(() -> network.cut(node, client), () -> network.heal(client));
      case 3 -> during(() -> network.cut(client, node), () -> network.heal(client));
      case 4 -> network.blackHole(client, node);
      default -> network.reset(client, node);
    }
  }

  private void during(Runnable blow, Runnable undo) {
    blow.run();
    undoLater(undo);
  }

  private void undoLater(Runnable undo) {
    undos.add(undo);
    long least = dice.nextBoolean() ? MILLISECOND : 300 * MILLISECOND;
    world.after(dice.scale(least, LONGEST_NANOS), () -> undo(undo));
  }

  private void undo(Runnable undo) {
    if (undos.remove(undo)) {
      undo.run();
    }
  }
}
