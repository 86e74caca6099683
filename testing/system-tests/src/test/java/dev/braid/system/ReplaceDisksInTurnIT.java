package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script replaces each disk in turn, and waits for health in between. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class ReplaceDisksInTurnIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "prompt"})
  void healthWaitsForTheNewDisk(String which, @TempDir Path folder) throws Exception {
    Script.passes("replace-disks-in-turn", which, folder);
  }
}
