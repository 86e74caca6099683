package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is started on an older copy of its own folder. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class OldCopyIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "alone", "only", "beside"})
  void itCatchesUpBeforeItVotesOrAnswers(String which, @TempDir Path folder) throws Exception {
    Script.passes("old-copy", which, folder);
  }
}
