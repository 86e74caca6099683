package dev.braid.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.soak.Soak;
import dev.braid.sim.world.World;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The short form of {@code ./braid sim soak}. */
class SoakTest {
  @Test
  void nothingKeepsGrowing() {
    Map<String, Long> marks = new Soak(World.scripted(), 5, false, System.out::println).run(72);

    assertThat(marks).containsKeys("seal.split", "seal.merge", "lane.trimmed", "lane.retired");
  }
}
