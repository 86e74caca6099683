package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One disk that is nearly full sets no topic's quota, even if it is the leader's. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class TightLeaderIT {
  @ParameterizedTest
  @ValueSource(strings = {"1", "2"})
  void aTopicThatFitsIsSaved(String which, @TempDir Path folder) throws Exception {
    Script.passes("one-tight-leader-refuses", which, folder);
  }
}
