package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four commands that must not end with 0 after saying or doing something false. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class SmallFalseAnswersIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void eachIsTrue(String which, @TempDir Path folder) throws Exception {
    Script.passes("small-false-answers", which, folder);
  }
}
