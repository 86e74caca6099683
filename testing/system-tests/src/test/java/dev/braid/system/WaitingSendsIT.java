package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several threads send to one sub-key through a full buffer. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class WaitingSendsIT {
  @ParameterizedTest
  @ValueSource(strings = {"chain-control", "chain", "order-control", "order"})
  void theyAreSavedInTurn(String which, @TempDir Path folder) throws Exception {
    Script.passes("waiting-sends", which, folder);
  }
}
