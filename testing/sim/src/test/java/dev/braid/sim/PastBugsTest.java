package dev.braid.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.fault.FaultPlan;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Ordinary seeds must find each of these bugs when it is planted. */
class PastBugsTest {
  static Stream<PastBug> bugs() {
    return Stream.of(PastBug.values())
        .filter(it -> !it.isRare() || Boolean.getBoolean("braid.slow"));
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void seedsFind(PastBug bug) throws ReflectiveOperationException {
    long lastSeed = bug.isRare() ? 2_000_000 : 20_000;
    Optional<String> found =
        new Hunt(bug.plant.apply(new Mutant()), bug.isOfTheLog(), bug.symptom)
            .search(lastSeed, seed -> bug.needs.test(FaultPlan.of(seed)));

    System.out.println(bug + ": " + found);
    assertThat(found).isPresent();
  }
}
