package dev.braid.system;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The image, Compose and the Helm chart, as far as they go without a container engine. */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class ContainersIT {
  @ParameterizedTest
  @ValueSource(strings = {"compose", "helm"})
  void itsNodesFormAClusterThatSurvivesARestart(String which, @TempDir Path folder)
      throws Exception {
    Script.passes("containers", which, folder);
  }
}
