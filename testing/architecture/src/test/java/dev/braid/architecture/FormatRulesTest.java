package dev.braid.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.codec.FrameCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What keeps two releases in step while they share a cluster. See docs/formats.md. */
class FormatRulesTest {
  /** Replicas learn of a raise at different moments, and would diverge. */
  @Test
  void anEntryIsAppliedWithoutItsNodesFormat() {
    noClasses()
        .that()
        .resideInAPackage("dev.braid.broker.lane..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(ClusterFormat.class)
        .check(Project.CLASSES);
  }

  /** Without one, a reply would lose its new components in silence. */
  @Test
  void aFrameIsEncodedInANamedFormat() {
    assertThat(Project.CLASSES.stream())
        .filteredOn(type -> type.getName().matches("dev\\.braid\\.(?!sim|protocol\\.codec).*"))
        .flatMap(type -> List.copyOf(type.getCodeUnitAccessesFromSelf()))
        .filteredOn(call -> call.getTargetOwner().isEquivalentTo(FrameCodec.class))
        .filteredOn(call -> call.getName().equals("encode"))
        .isNotEmpty()
        .allMatch(call -> call.getTarget().getRawParameterTypes().size() == 2);
  }
}
