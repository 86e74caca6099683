package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.client.ProducerOptions;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimOutbox;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Named producers for a share of the load. They crash, replay, and may run as two copies. */
final class Outboxes {
  private final World world;
  private final Dice dice;
  private final double share;
  private final List<SimOutbox> outboxes = new ArrayList<>();
  private final List<SimOutbox.Copy> copies = new ArrayList<>();

  Outboxes(SimCluster cluster, Dice dice, Supplier<ProducerOptions> options) {
    this.world = cluster.world();
    this.dice = dice;
    this.share = dice.pick(List.of(0.0, 0.0, 0.0, 0.2, 0.5, 0.9));
    for (int i = share > 0 ? dice.between(1, 2) : 0; i > 0; i--) {
      SimOutbox outbox = cluster.outbox(Orders.TOPIC, "outbox-" + i);
      outboxes.add(outbox);
      for (int copy = dice.between(1, 2); copy > 0; copy--) {
        copies.add(outbox.startCopy(options.get()));
      }
    }
  }

  /** Rows are deleted late, so a replay repeats many that were confirmed. */
  void crashUntil(long end, long stretch) {
    if (share > 0) {
      world.repeatUntil(
          end,
          stretch * dice.scale(300 * MILLISECOND, 5 * SECOND),
          dice,
          () -> dice.pick(copies).crash());
      world.repeatUntil(
          end,
          stretch * dice.scale(10 * MILLISECOND, 2 * SECOND),
          dice,
          () -> outboxes.forEach(SimOutbox::deleteConfirmed));
      world.repeatUntil(end, stretch * SECOND, dice, () -> dice.pick(outboxes).misnumber(dice));
    }
  }

  /** Whether the message fell to a named producer. */
  boolean offer(String key, String subKey, int valueBytes) {
    boolean taken = dice.chance(share);
    if (taken) {
      SimOutbox outbox = dice.pick(outboxes);
      outbox.skip(dice.chance(0.1) ? dice.scale(1, 1L << 40) : 0);
      outbox.add(key, subKey, valueBytes);
    }
    return taken;
  }
}
