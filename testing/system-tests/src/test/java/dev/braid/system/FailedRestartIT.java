package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rolling restart follows the runbook, with a setting that keeps each node from starting. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class FailedRestartIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void healthStopsTheScript(String which, @TempDir Path folder) throws Exception {
    Script.passes("healthy-after-a-failed-restart", which, folder);
  }
}
