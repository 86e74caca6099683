package dev.braid.sim.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.Mutant;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * Being late must add no load. These are short runs of {@code sim crowd}, at a fifth of its size.
 */
class CollapseTest {
  private static final String COLD_START = "cold-start --size=0.2 --seconds=6 --cold-seconds=2";

  /** Returns the command's output, and then its exit status. */
  public static final class Run implements UnaryOperator<String> {
    @Override
    public String apply(String arguments) {
      StringWriter text = new StringWriter();
      PrintWriter out = new PrintWriter(text, true);
      int status =
          new CommandLine(new CrowdCommand()).setOut(out).setErr(out).execute(arguments.split(" "));
      return text + "exit " + status;
    }
  }

  @Test
  void aClusterRecoversFromAColdStart() {
    assertThat(new Run().apply(COLD_START)).contains(": recovered").endsWith("exit 0");
  }

  @Test
  @Tag("slow")
  void withoutBudgetsItCollapses() throws ReflectiveOperationException {
    UnaryOperator<String> uncured =
        new Mutant().replace("protocol.TokenBucket", "hasToken", Mutant.YES).create(Run.class);

    assertThat(uncured.apply(COLD_START)).contains("a backlog is left").endsWith("exit 1");
  }

  @ParameterizedTest
  @Tag("slow")
  @ValueSource(strings = {"lossy-broker", "lost-zone --fault-at=1 --seconds=7"})
  void itRecoversFromAFault(String crowdCase) {
    assertThat(new Run().apply(crowdCase + " --size=0.2")).contains(": recovered");
  }

  /** With a third less than the case's cost of CPU. */
  @Test
  @Tag("slow")
  void aLostZoneOnSlowMachinesHoldsNoWriteForLong() {
    assertThat(new Run().apply("few-slow-machines --cpu=0.55"))
        .contains("RESULT")
        .doesNotContain("a write waited over 5 s", "sends failed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "warm-start",
        "calm --size=0",
        "calm --seconds=3",
        "calm --loss=1",
        "calm --brokers=10"
      })
  void badArgumentsAreRefusedBeforeAnyRun(String arguments) {
    assertThat(new Run().apply(arguments)).doesNotContain("RESULT").endsWith("exit 2");
  }
}
