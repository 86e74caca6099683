package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole sales, judged by their runner. They need a quiet machine of 32 cores. */
@Tag("slow")
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class SlowLedgerIT {
  private static final int COULD_NOT_RUN = 2;
  private static final String OTHERS_WAITED = "a promise of time.* quiet_worst_second_p99_ms is ";

  @Test
  @KnownBug(value = "slow-ledger", failure = "a promise of time", sometimes = true)
  void aSaleKeepsThePromisesAboutTime(@TempDir Path out) throws IOException {
    assertTimely("slow-ledger", Map.of(), out);
  }

  @Test
  @KnownBug(value = "real-ledger-regressed", failure = OTHERS_WAITED, sometimes = true)
  void soDoesOneWithARealLedger(@TempDir Path out) throws IOException {
    assertTimely("real-ledger", Map.of(), out);
  }

  @Test
  @KnownBug(value = "slow-sale-with-tls", failure = OTHERS_WAITED, sometimes = true)
  void soDoesOneWithTls(@TempDir Path out) throws IOException {
    assertTimely("flash-sale", Map.of("BENCH_TLS", out.resolve("keys").toString()), out);
  }

  private static void assertTimely(String workload, Map<String, String> environment, Path out)
      throws IOException {
    Path log = out.resolve("log");
    Path report = out.resolve("report.json");
    ProcessBuilder runner =
        new ProcessBuilder(
                "./braid", "bench", "run", "workloads/" + workload + ".yaml", "--report=" + report)
            .directory(Path.of("../..").toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    runner.environment().putAll(environment);
    Process run = runner.start();
    int status = run.onExit().join().exitValue();

    assumeTrue(status != COULD_NOT_RUN, Files.readString(log));
    assertThat(new ObjectMapper().readTree(report.toFile()).path("safe").asBoolean())
        .as(Files.readString(log))
        .isTrue();
    assertThat(status).as("a promise of time: %s", Files.readString(log)).isZero();
  }
}
