package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node is left running, or is copied, after an outage. Each case lost messages while a restarted
 * replica could do without one witness.
 */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class CopiesBesideAnOutageIT {
  @ParameterizedTest
  @ValueSource(strings = {"trigger", "vouch"})
  void aHolderThatIsLeftRunningClearsNoOldCopy(String which, @TempDir Path folder)
      throws Exception {
    Script.passes("replaced-holder", which, folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"suspended", "holder", "pledger", "both", "moved"})
  void norDoesOneThatWasSuspendedOrCopied(String which, @TempDir Path folder) throws Exception {
    Script.passes("pledge-leftovers", which, folder);
  }
}
