package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two volumes are mounted under nodes that had started without them. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class LateMountIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "runbook", "behind"})
  void nothingIsLost(String which, @TempDir Path folder) throws Exception {
    Script.passes("late-mount", which, folder);
  }
}
