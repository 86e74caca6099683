package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The machine of the example ledger's database hangs, loses power and boots again. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class LedgerDatabaseRebootIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "fault"})
  void everyEventIsBooked(String which, @TempDir Path folder) throws Exception {
    Script.passesOn(Path.of("../..").toAbsolutePath(), "ledger-database-reboot", which, folder);
  }
}
