package dev.braid.system;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two principals that share a name at one site are still compared at the other. */
@Tag("slow")
class SwitchedNamesIT {
  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void aSwitchStoresNoRowOfTheirsTwice() throws Exception {
    OpenBugsIT.assertRight("switch-forgets-namesakes");
  }
}
