package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A blocked log, a quota, XFS's preallocation, musl's error texts and a limit on threads. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class SmallReasonsIT {
  @ParameterizedTest
  @ValueSource(strings = {"blocked_log", "quota", "xfs", "musl", "no_threads"})
  void theClusterGoesOn(String which, @TempDir Path folder) throws Exception {
    Script.passes("small-reasons", which, folder);
  }
}
