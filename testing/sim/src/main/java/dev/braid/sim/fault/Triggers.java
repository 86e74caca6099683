package dev.braid.sim.fault;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.FrameCodec;
import dev.braid.sim.world.Dice;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Decides which events a fault follows. Events are told apart only by kind, such as a log line
 * without its numbers or a frame's tag, so a new step of a protocol is covered with no change here.
 * The rarer a kind has been in this run, the likelier the fault.
 */
final class Triggers {
  private static final Pattern NUMBERS = Pattern.compile("[\\d, ]+");

  private final FaultPlan plan;
  private final Dice dice;

  /** The share of kinds that this seed strikes whenever it can. */
  private final double focusChance;

  private final Map<String, Kind> lines = new HashMap<>();
  private final Kind[] frames = new Kind[256];

  private final class Kind {
    final boolean inFocus = dice.chance(focusChance);
    int count;
  }

  Triggers(FaultPlan plan, Dice dice) {
    this.plan = plan;
    this.dice = dice;
    this.focusChance = plan.style() == FaultPlan.Style.SINGLE ? 0.25 : 0.08;
  }

  boolean firesAt(String line) {
    Kind kind = lines.computeIfAbsent(NUMBERS.matcher(line).replaceAll(""), _ -> new Kind());
    double chance = kind.inFocus ? 1 : plan.aimChance();
    return dice.chance(chance / Math.min(++kind.count, 4 * plan.stretch()));
  }

  /** Frames are too many for any but those in focus. */
  boolean firesAt(byte[] frame) {
    int tag =
        Byte.toUnsignedInt(
            frame[FrameCodec.formatOf(ByteSlice.of(frame)) == Format.FIRST_ROLLING ? 0 : 2]);
    if (frames[tag] == null) {
      frames[tag] = new Kind();
    }
    return frames[tag].inFocus && dice.chance(0.5 / ++frames[tag].count);
  }
}
