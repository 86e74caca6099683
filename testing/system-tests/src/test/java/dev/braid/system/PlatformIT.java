package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed sync, a slow network, a container, missing native code, Prometheus and Java 17. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class PlatformIT {
  @ParameterizedTest
  @ValueSource(
      strings = {"failed_sync", "cross_zone", "container", "no_native_code", "metrics", "java17"})
  void itWorksOrSaysWhy(String which, @TempDir Path folder) throws Exception {
    Script.passes("platform", which, folder);
  }
}
