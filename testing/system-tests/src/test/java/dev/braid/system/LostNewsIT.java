package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two of the controller's disks go back to snapshots. Logs that lose only one disk lose nothing.
 */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class LostNewsIT {
  @ParameterizedTest
  @ValueSource(strings = {"control", "trigger", "early"})
  void aNewerNodeComesBackWithItsMessages(String which, @TempDir Path folder) throws Exception {
    Script.passes("released-pledge-returns", which, folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stops", "reused"})
  void aLostTopicComesBack(String which, @TempDir Path folder) throws Exception {
    Script.passes("gives-way-with-a-lost-topic", which, folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"frozen", "cut"})
  void noPledgeComesBackIfTheThirdNeverRestarted(String which, @TempDir Path folder)
      throws Exception {
    Script.passes("pledge-returns-unnoticed", which, folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"seal", "nodes", "members", "both"})
  void whatIntactLogsKnowComesBack(String which, @TempDir Path folder) throws Exception {
    Script.passes("lost-with-the-controller", which, folder);
  }

  @Test
  void retiredFoundersOnOldCopiesAcknowledgeNothing(@TempDir Path folder) throws Exception {
    Script.passes("retired-controller", "trigger", folder);
  }

  @Test
  void aLogThatReopensWithoutANodeCanBeExportedWhole(@TempDir Path folder) throws Exception {
    Script.passes("log-reopens-without-a-node", "trigger", folder);
  }
}
