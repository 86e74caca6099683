package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker's machine is suspended, or an operator's clock is fast. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class WrongMachineClockIT {
  @ParameterizedTest
  @ValueSource(strings = {"suspended", "fast"})
  void nothingIsSkippedOrHandledOutOfTurn(String which, @TempDir Path folder) throws Exception {
    Script.passes("wrong-machine-clock", which, folder);
  }
}
