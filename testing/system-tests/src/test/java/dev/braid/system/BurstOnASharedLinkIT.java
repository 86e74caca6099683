package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forty producers each send 1 MB at once, over one link of 100 Mbit/s. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class BurstOnASharedLinkIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "burst"})
  void aBurstIsSaved(String which, @TempDir Path folder) throws Exception {
    Script.passes("burst-on-a-shared-link", which, folder);
  }
}
