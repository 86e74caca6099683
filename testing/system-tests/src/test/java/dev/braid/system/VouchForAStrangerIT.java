package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another cluster's node has the ID and the address of the one that the operator vouches for. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class VouchForAStrangerIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void theStrangerRefuses(String which, @TempDir Path folder) throws Exception {
    Script.passes("vouch-reaches-another-cluster", which, folder);
  }
}
