package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that runs through a restore skips nothing that is saved after it. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class RestoredClusterIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void theGroupIsGivenEveryLaterMessage(String which, @TempDir Path folder) throws Exception {
    Script.passes("restored-cluster-skips", which, folder);
  }

  @Test
  void aDeclaredRestoreShutsOutTheOldNodesAndClients(@TempDir Path folder) throws Exception {
    Script.passes("declared-restore", "declared", folder);
  }
}
