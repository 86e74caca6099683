package dev.braid.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.scale.Survey;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The smallest cluster in which producers relay in earnest, held to its simulated figures. */
class ScaleTest {
  @Test
  void sixtyFourBrokersStayWithinBounds() {
    Map<String, Double> figures = Survey.of(64, 64).figures();

    assertThat(figures.get("forming, ms")).isLessThan(1_300);
    assertThat(figures.get("a broker's connections to peers, idle")).isLessThan(32);
    assertThat(figures.get("creating: the controller sends, KB")).isLessThan(20);
    assertThat(figures.get("a first map, KB")).isLessThan(3);
    assertThat(figures.get("a producer's connections")).isEqualTo(32);
    assertThat(figures.get("peers that a broker sends to, after 75 sends a producer"))
        .isLessThan(16);
    assertThat(figures.get("and in the next 3 s")).as("slices moved").isLessThan(10);
    assertThat(figures.get("idle: the controller sends, KB a second")).isLessThan(40);
    assertThat(figures.get("a zone is lost: every write is saved, ms")).isLessThan(5_000);
  }
}
