package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose machine has failed is started, empty, on the machine of one of its peers. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class TwoMachinesIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void theClusterIsNotCalledHealthy(String which, @TempDir Path folder) throws Exception {
    Script.passes("healthy-on-two-machines", which, folder);
  }
}
