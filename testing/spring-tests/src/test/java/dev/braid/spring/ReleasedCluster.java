package dev.braid.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One node with TLS, started from the release archive. None of its classes are in this JVM. */
final class ReleasedCluster implements AutoCloseable {
  private final Path directory;

  ReleasedCluster(Path directory) throws IOException {
    this.directory = directory;
    run("tar", "-xzf", System.getProperty("release"), "--strip-components=1");
    run("./braid", "cluster", "up", "--nodes=1", "--secure", "--port=7900");
    run("./braid", "topic", "create", "payments");
  }

  String seeds() throws IOException {
    return Files.readString(directory.resolve(".braid/seeds")).strip();
  }

  Path credentials() {
    return directory.resolve(".braid/cluster/credentials/admin");
  }

  /** Returns the command's output, once it has succeeded. */
  String run(String... command) throws IOException {
    var builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output;
  }

  @Override
  public void close() throws IOException {
    run("./braid", "cluster", "down", "--delete");
  }
}
