package dev.braid.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.run.Campaign;
import dev.braid.sim.system.SystemScenario;
import org.junit.jupiter.api.Test;

/** As many seeds as {@code mvn verify} has time for. They follow those of {@link SeedsTest}. */
class FewSeedsTest {
  @Test
  void theSystemKeepsItsPromises() {
    int cores = Runtime.getRuntime().availableProcessors();
    Campaign campaign = Campaign.run(SystemScenario::play, 3_001, 100, cores, System.out::println);

    assertThat(campaign.failures()).isEmpty();
    assertThat(campaign.traces()).hasSize(100);
  }
}
