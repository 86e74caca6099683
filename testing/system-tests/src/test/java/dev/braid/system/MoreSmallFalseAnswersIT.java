package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A key that is not Unicode, a byte order mark, hot keys that the asker may not see, and a copied
 * folder.
 */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class MoreSmallFalseAnswersIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "key", "mark", "hot", "copy"})
  void eachIsTrue(String which, @TempDir Path folder) throws Exception {
    Script.passes("more-small-false-answers", which, folder);
  }
}
