package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under one producer's monitor, an application reads the stats of another. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class StatsOfAnotherProducerIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void everySendIsAnswered(String which, @TempDir Path folder) throws Exception {
    Script.passes("stats-of-another-producer", which, folder);
  }
}
