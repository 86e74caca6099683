package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * Picks the protocol steps at which a seed strikes. A step is any kind of event that is not part of
 * the steady traffic, because none has occurred for a second. No protocol is named here.
 */
final class Steps {
  private static final double SHARE_OF_KINDS = 0.2;

  private static final class Kind {
    final boolean chosen;
    long lastAt = -SECOND;

    Kind(boolean chosen) {
      this.chosen = chosen;
    }
  }

  private final World world;
  private final Dice dice;
  private final Map<Object, Kind> kinds = new HashMap<>();

  Steps(World world, Dice dice) {
    this.world = world;
    this.dice = dice;
  }

  /** Call it for every event, so that it learns which are steady. */
  boolean isChosenStep(Object kindOfEvent) {
    Kind kind = kinds.computeIfAbsent(kindOfEvent, _ -> new Kind(dice.chance(SHARE_OF_KINDS)));
    boolean isStep = world.now() - kind.lastAt >= SECOND;
    kind.lastAt = world.now();
    return isStep && kind.chosen;
  }
}
