package dev.braid.sim;

import static dev.braid.sim.Mutant.YES;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.classfile.CodeTransform;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A rename must not leave a mutant that plants nothing, even one that CI never searches for. */
class MutantTest {
  @ParameterizedTest
  @EnumSource
  void everyPastBugCanBePlanted(PastBug bug) {
    assertThatCode(() -> bug.plant.apply(new Mutant())).doesNotThrowAnyException();
  }

  @Test
  void oneThatPlantsNothingFails() {
    String type = "log.DiskSpace";
    assertThatThrownBy(() -> new Mutant().replace("log.Missing", "isFull", YES))
        .hasMessageContaining("no class");
    assertThatThrownBy(() -> new Mutant().replace(type, "missing", YES))
        .hasMessageContaining("DiskSpace.missing");
    assertThatThrownBy(() -> new Mutant().change(type, "isFull", CodeTransform.ACCEPT_ALL))
        .hasMessageContaining("DiskSpace.isFull");
  }
}
