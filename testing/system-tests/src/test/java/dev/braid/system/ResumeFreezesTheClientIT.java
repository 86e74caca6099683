package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many sends fail at their deadline, and each callback resumes their sub-key. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class ResumeFreezesTheClientIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger"})
  void anotherProducerGoesOn(String which, @TempDir Path folder) throws Exception {
    Script.passes("resume-freezes-the-client", which, folder);
  }
}
