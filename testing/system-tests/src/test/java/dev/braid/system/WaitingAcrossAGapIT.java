package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A send is waiting for room when its sub-key is resumed. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class WaitingAcrossAGapIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "control-earlier", "trigger", "earlier"})
  void itIsNotStored(String which, @TempDir Path folder) throws Exception {
    Script.passes("waiting-across-a-gap", which, folder);
  }
}
