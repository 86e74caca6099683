package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler aborts its worker, which has a backlog. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class CallsAfterAbortIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void noCallBeginsAfterwards(String which, @TempDir Path folder) throws Exception {
    Script.passes("calls-after-abort", which, folder);
  }
}
