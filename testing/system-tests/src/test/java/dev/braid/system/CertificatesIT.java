package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node agrees with OpenSSL about certificates, and says when they are about to expire. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class CertificatesIT {
  @ParameterizedTest
  @ValueSource(strings = {"chains", "keys", "issued", "expiry"})
  void itWorksOrSaysWhy(String which, @TempDir Path folder) throws Exception {
    Script.passes("certificates", which, folder);
  }
}
