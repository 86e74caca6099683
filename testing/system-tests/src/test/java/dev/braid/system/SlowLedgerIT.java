package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The workload of 400 slow workers, judged by its runner. It needs a large and quiet machine. */
@Tag("slow")
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class SlowLedgerIT {
  private static final int COULD_NOT_RUN = 2;

  @Test
  @KnownBug(value = "slow-ledger", failure = "a promise of time", sometimes = true)
  void aSaleKeepsThePromisesAboutTime(@TempDir Path out) throws IOException {
    Path log = out.resolve("log");
    Path report = out.resolve("report.json");
    Process run =
        new ProcessBuilder(
                "./braid", "bench", "run", "workloads/slow-ledger.yaml", "--report=" + report)
            .directory(Path.of("../..").toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    int status = run.onExit().join().exitValue();

    assumeTrue(status != COULD_NOT_RUN, Files.readString(log));
    assertThat(new ObjectMapper().readTree(report.toFile()).path("safe").asBoolean())
        .as(Files.readString(log))
        .isTrue();
    assertThat(status).as("a promise of time: %s", Files.readString(log)).isZero();
  }
}
