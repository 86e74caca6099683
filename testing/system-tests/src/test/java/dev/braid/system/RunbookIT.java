package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each runbook of the manual, as it is written, on real nodes and under a recorded load. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class RunbookIT {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "install",
        "add",
        "retire",
        "restart",
        "backup",
        "restore",
        "disk",
        "lose",
        "vouch",
        "credentials",
        "seek",
        "mistakes",
        "forget",
        "upgrade",
        "copy",
        "mounts",
        "rollback"
      })
  void aProcedureDoesWhatThePageSays(String which, @TempDir Path folder) throws Exception {
    Script.passes("runbook", which, folder);
  }
}
