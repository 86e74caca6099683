package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine full of idle producers loses power, and another starts as many. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class VanishedProducersIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "vanish"})
  void theirReplacementsCanSave(String which, @TempDir Path folder) throws Exception {
    Script.passes("vanished-producers", which, folder);
  }
}
