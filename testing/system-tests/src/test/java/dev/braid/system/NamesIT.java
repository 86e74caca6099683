package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names with several addresses, names that move or cannot be looked up, and names under TLS. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class NamesIT {
  @ParameterizedTest
  @ValueSource(strings = {"several_addresses", "moved", "unreachable", "tls"})
  void itWorksOrSaysWhy(String which, @TempDir Path folder) throws Exception {
    Script.passes("names", which, folder);
  }
}
