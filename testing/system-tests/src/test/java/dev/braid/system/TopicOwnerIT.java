package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The owner of one topic, with no right to the whole cluster, looks at a stuck message and skips
 * it.
 */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class TopicOwnerIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void theOwnerIsToldTheTruth(String which, @TempDir Path folder) throws Exception {
    Script.passes("topic-owner-is-told-lies", which, folder);
  }
}
