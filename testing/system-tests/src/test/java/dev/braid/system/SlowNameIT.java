package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node dies, and lookups of its name go unanswered. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class SlowNameIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "silent"})
  void noWriteWaitsOverFiveSeconds(String which, @TempDir Path folder) throws Exception {
    Script.passes("slow-name", which, folder);
  }
}
