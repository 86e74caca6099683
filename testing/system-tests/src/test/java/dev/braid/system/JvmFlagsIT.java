package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the release starts a node's JVM. */
class JvmFlagsIT {
  private Release release;

  @BeforeEach
  void unpack(@TempDir Path folder) throws IOException {
    release = new Release(folder);
  }

  @ParameterizedTest
  @CsvSource({
    "-XX:+UseZGC, UseZGC, true",
    "-Xmx384m, MaxHeapSize, 402653184",
    "-Xmx384m, MaxNewSize, 67108864",
    "-XX:MaxRAM=1g, MaxNewSize, 201326592",
    "-Xms5g, InitialHeapSize, 5368709120",
    "-XX:MaxRAM=16g -XX:MaxRAMPercentage=50, MaxHeapSize, 8589934592",
    "-XX:MaxDirectMemorySize=1g, MaxDirectMemorySize, 1073741824",
    "-XX:MaxRAM=2560m, MaxHeapSize, 1610612736",
    "-XX:MaxRAM=2560m -XX:SoftMaxHeapSize=500m, MaxHeapSize, 1610612736",
    "-XX:MaxRAM=64g, MaxHeapSize, 4294967296",
    "-XX:ActiveProcessorCount=2, ParallelGCThreads, 2"
  })
  void javaOptsWinAndTheMachineGivesTheRest(String options, String flag, String value)
      throws Exception {
    assertThat(flagsWith(options)).containsPattern(" " + flag + " += " + value + " ");
  }

  @ParameterizedTest
  @CsvSource({
    "-XX:MaxRAMPercentage=75, true",
    "-Xms500m, true",
    "-Xmx1g, false",
    "-XX:MaxHeapSize=1g, false"
  })
  void aHeapCountsAsAutomaticUnlessItsLimitIsGiven(String options, boolean isAutomatic)
      throws Exception {
    String said = flagsWith(options + " -XshowSettings:properties");

    assertThat(said.contains("braid.heap.automatic = true")).isEqualTo(isAutomatic);
  }

  @Test
  void anotherSystemGetsNoFlagOfLinux() throws Exception {
    String given = "(UseTransparentHugePages|TrimNativeHeapInterval) .*command line";
    Path uname = Files.writeString(release.folder.resolve("uname"), "#!/bin/sh\necho Darwin\n");
    assertThat(uname.toFile().setExecutable(true)).isTrue();
    assertThat(flagsWith(""))
        .containsPattern("UseG1GC .*command line")
        .doesNotContainPattern(given);
  }

  @Test
  void systemdNeverGivesUp() {
    assertThat(release.folder.resolve("braid.service"))
        .content()
        .contains("StartLimitIntervalSec=0")
        .doesNotContain("RestartPreventExitStatus");
  }

  private String flagsWith(String options) throws Exception {
    ProcessBuilder command = release.command("server").redirectErrorStream(true);
    command.environment().put("JAVA_OPTS", options + " -XX:+PrintFlagsFinal -version");
    command.environment().merge("PATH", release.folder + ":", (rest, first) -> first + rest);
    Process process = command.start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isZero();
    return said;
  }
}
