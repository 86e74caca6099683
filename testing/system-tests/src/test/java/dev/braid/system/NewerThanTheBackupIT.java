package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that is newer than a backup does not harm the cluster that is restored from it. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class NewerThanTheBackupIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "soon", "late"})
  void whatIsAcknowledgedAfterTheRestoreIsDelivered(String which, @TempDir Path folder)
      throws Exception {
    Script.passes("node-newer-than-the-backup", which, folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void soItIsIfAMachineThatWasMissedBootsLater(String which, @TempDir Path folder)
      throws Exception {
    Script.passes("machine-missed-by-a-restore", which, folder);
  }

  @ParameterizedTest
  @CsvSource({
    "retired-node-after-a-restore, trigger",
    "stranger-never-stops, added",
    "stranger-never-stops, missed"
  })
  void andInTheWaysThatGotRoundEarlierFixes(String script, String which, @TempDir Path folder)
      throws Exception {
    Script.passes(script, which, folder);
  }
}
