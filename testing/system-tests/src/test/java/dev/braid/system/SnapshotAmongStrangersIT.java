package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node on a snapshot does not block two whose disks have been replaced since. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class SnapshotAmongStrangersIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void theClusterHealsAfterAPowerCut(String which, @TempDir Path folder) throws Exception {
    Script.passes("snapshot-among-strangers", which, folder);
  }
}
