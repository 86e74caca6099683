package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines are replaced in turn, with settings that lack {@code seeds}. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class SeedlessNodeIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger", "first"})
  void healthStopsTheReplacing(String which, @TempDir Path folder) throws Exception {
    Script.passes("seedless-node-passes-health", which, folder);
  }
}
