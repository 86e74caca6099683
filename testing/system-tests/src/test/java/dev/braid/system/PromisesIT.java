package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Bugs that only the check of promises shows. Each test plays one of its timetables, and looks at
 * promises of testing/promises.md. It needs what {@code testing/check/README.md} says, and quiet
 * cores.
 */
@Tag("slow")
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class PromisesIT {
  private static final Set<String> OF_TIME = Set.of("B14", "B16", "B17");

  @TempDir private Path out;

  @Test
  void noWriteWaitsOverFiveSecondsWhileLargePacketsAreDropped() throws IOException {
    assertHeld("mtu", "B14");
  }

  @Test
  void noWriteWaitsOverFiveSecondsWhileALeaderTakesNoNewConnections() throws IOException {
    assertHeld("syn", "B14");
  }

  @Test
  @KnownBug(value = "others-over-50-ms", failure = "a promise of time", sometimes = true)
  void otherKeysStayUnderFiftyMillisecondsAsANodeIsReplaced() throws IOException {
    assertHeld("replaced", "B16", "B17");
  }

  @Test
  @KnownBug(value = "slow-after-an-outage", failure = "a promise of time", sometimes = true)
  void noWriteWaitsOverFiveSecondsBeyondAnOutage() throws IOException {
    assertHeld("disks", "B14");
  }

  @Test
  @KnownBug(value = "short-of-cpu", failure = "a promise of time", sometimes = true)
  void noWriteWaitsOverFiveSecondsWhileGatewaysFailInASale() throws IOException {
    assertHeld("grpc", "B14");
  }

  @Test
  @KnownBug(value = "hasty-rolling-restart", failure = "a promise of time", sometimes = true)
  void noWriteWaitsOverFiveSecondsInAHastyRollingRestart() throws IOException {
    assertHeld("crashes", "B14");
  }

  private void assertHeld(String timetable, String... promises) throws IOException {
    Path log = out.resolve("log");
    ProcessBuilder check =
        new ProcessBuilder("../check/run", timetable)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    check.environment().put("CHECK_OUT", out.toString());
    check.start().onExit().join();
    String said = Files.readString(log);
    Path file = out.resolve("01-" + timetable).resolve("counts.json");
    assumeTrue(Files.exists(file), said);
    JsonNode counts = new ObjectMapper().readTree(file.toFile());
    JsonNode judged = counts.get(0);
    JsonNode broken = counts.get(1);
    assertThat(broken.properties())
        .as("promises of safety:%n%s", said)
        .allMatch(it -> OF_TIME.contains(it.getKey()) || it.getValue().asInt() == 0);
    assumeTrue(counts.get(3).asBoolean(), said);
    for (String promise : promises) {
      assumeTrue(judged.path(promise).asInt() > 0, said);
      assertThat(broken.path(promise).asInt())
          .as("breaks of %s, a promise of time:%n%s", promise, said)
          .isZero();
    }
  }
}
