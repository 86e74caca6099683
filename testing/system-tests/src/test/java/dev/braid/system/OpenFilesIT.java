package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients want more connections than a node may have open files. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class OpenFilesIT {
  @ParameterizedTest
  @ValueSource(strings = {"producers", "silent_sockets"})
  void theLogsKeepTheirFiles(String which, @TempDir Path folder) throws Exception {
    Script.passes("small-reasons", which, folder);
  }
}
