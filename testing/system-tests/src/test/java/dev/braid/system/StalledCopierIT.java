package dev.braid.system;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copier goes on beside a cut link, at a quota, and after a conflict in its store. */
@Tag("slow")
class StalledCopierIT {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "mirror-has-no-way-round-a-cut",
        "archive-deadlocks-at-a-quota",
        "conflict-ends-a-copier"
      })
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void itCatchesUp(String script) throws Exception {
    OpenBugsIT.assertRight(script);
  }
}
