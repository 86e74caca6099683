package dev.braid.sim.run;

import dev.braid.sim.world.World;
import java.util.Map;

/** A whole story, drawn from the world's dice. It throws if an invariant is broken. */
public interface Scenario {
  /** Returns how often each coverage mark was reached. */
  Map<String, Long> play(World world);
}
