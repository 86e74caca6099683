package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair's answer comes after the damaged segment has been merged with its neighbours. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class RepairDuringMergeIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void nothingIsLost(String which, @TempDir Path folder) throws Exception {
    Script.passes("repair-during-merge", which, folder);
  }
}
