package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The container's entry point, run on the release with a directory that poses as its cgroup. */
class EntrypointIT {
  @ParameterizedTest
  @CsvSource({
    "max,        max 100000,    -XX:MaxHeapSize=629145600, -XX:ParallelGCThreads=4",
    "1073741824, 150000 100000, -XX:MaxHeapSize=432013312, -XX:ParallelGCThreads=2",
    "8589934592, 800000 100000, -XX:MaxHeapSize=1518338048, -XX:ParallelGCThreads=4",
    "268435456,  max 100000,    needs 512 MiB,             has 256"
  })
  void theJvmIsSizedFromTheLimits(
      String memory, String cpu, String heap, String threads, @TempDir Path folder)
      throws IOException {
    Release braid = new Release(folder);
    Path source = Path.of("../../deploy/container/entrypoint");
    Path entrypoint =
        Files.copy(source, folder.resolve("entrypoint"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.writeString(folder.resolve("memory.max"), memory + "\n");
    Files.writeString(folder.resolve("cpu.max"), cpu + "\n");
    ProcessBuilder node = braid.command("server --help").redirectErrorStream(true);
    node.command().set(0, entrypoint.toString());
    node.environment().put("CGROUP_ROOT", folder.toString());
    node.environment().put("JAVA_OPTS", "-XX:+PrintFlagsFinal");

    String output = new String(node.start().getInputStream().readAllBytes(), UTF_8);
    assertThat(output.replaceAll("\\w+ (\\w+) += ", "-XX:$1=")).contains(heap, threads);
  }
}
