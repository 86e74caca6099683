package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes return with each other's addresses, and the operator vouches for one by its ID. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class VouchAfterSwapIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void theOtherIsNotVouchedFor(String which, @TempDir Path folder) throws Exception {
    Script.passes("vouch-reaches-another-node", which, folder);
  }
}
