package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A running program. A client reads lines of KEY:VALUE. */
final class Program implements AutoCloseable {
  private final Process process;
  private final Writer input;
  private final Path output;

  Program(KafkaCluster cluster, List<String> command) throws IOException {
    output = Files.createTempFile(cluster.folder, "client", ".log");
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    input = process.outputWriter();
  }

  static boolean succeeds(String... command) {
    try {
      var quiet = new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD);
      return quiet.start().onExit().join().exitValue() == 0;
    } catch (IOException missing) {
      return false;
    }
  }

  void send(String key, String value) throws IOException {
    try {
      input.write(key + ":" + value + "\n");
      input.flush();
    } catch (IOException e) {
      throw new IOException("the client has ended: " + Files.readString(output), e);
    }
  }

  /** Fails unless everything was acknowledged. */
  void finish() throws IOException, InterruptedException {
    String printed = awaitOutput();
    assertThat(printed.lines().filter(it -> it.contains("Delivery failed")).limit(3)).isEmpty();
    assertThat(process.exitValue()).as(printed).isZero();
  }

  String awaitOutput() throws IOException, InterruptedException {
    input.close();
    boolean ended = process.waitFor(KafkaCluster.LIMIT);
    assertThat(ended).as("still running: %s", Files.readString(output)).isTrue();
    return Files.readString(output);
  }

  String outputSoFar() {
    return contentOf(output.toFile());
  }

  long cpuNanos() {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }

  void requireRunning() {
    assertThat(process.isAlive()).as(this::outputSoFar).isTrue();
  }

  void signal(String name) {
    assertThat(succeeds("sh", "-c", "kill -s $0 $1", name, Long.toString(process.pid())))
        .as(this::outputSoFar)
        .isTrue();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
