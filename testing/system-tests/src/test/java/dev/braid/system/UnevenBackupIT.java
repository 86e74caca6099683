package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster that is restored from copies of different ages keeps its promises, or refuses by name.
 */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class UnevenBackupIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "topic", "split"})
  void aRestoredClusterWorksOrRefuses(String which, @TempDir Path folder) throws Exception {
    Script.passes("uneven-backup", which, folder);
  }
}
