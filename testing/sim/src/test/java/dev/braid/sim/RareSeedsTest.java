package dev.braid.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.sim.run.Campaign;
import dev.braid.sim.system.SystemScenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeds beyond those of {@link SeedsTest} that reach a bug. A change to their traces may hide it.
 */
class RareSeedsTest {
  @ParameterizedTest
  @ValueSource(longs = {91000877, 91001577, 91001773, 91002816, 91002867})
  @KnownBug(value = "reserve-is-overdrawn", failure = "RESERVE: n3 has only", cases = "91000877")
  @KnownBug(
      value = "command-is-never-answered",
      failure = "RECOVERS: waited in vain until the operator's commands are answered",
      cases = "91001577")
  void theSystemKeepsItsPromises(long seed) {
    Campaign campaign = Campaign.run(SystemScenario::play, seed, 1, 1, System.out::println);

    assertThat(campaign.failures()).isEmpty();
  }
}
