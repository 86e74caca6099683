package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replaced node is left running. Later one disk is wiped, and the replacement is paused. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class ReadmittedDiskIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void nothingIsLost(String which, @TempDir Path folder) throws Exception {
    Script.passes("readmitted-disk", which, folder);
  }
}
