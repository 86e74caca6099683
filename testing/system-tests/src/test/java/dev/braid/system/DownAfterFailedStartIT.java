package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept cluster fails to start beside a scratch one, which the operator then means to delete. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class DownAfterFailedStartIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void theKeptClusterStays(String which, @TempDir Path folder) throws Exception {
    Script.passes("down-after-a-failed-restart", which, folder);
  }
}
