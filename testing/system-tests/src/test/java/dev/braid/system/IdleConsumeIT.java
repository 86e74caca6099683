package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code braid consume} waits, and no message comes. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class IdleConsumeIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void itsHeapDoesNotGrow(String which, @TempDir Path folder) throws Exception {
    Script.passes("idle-consume-leaks", which, folder);
  }
}
