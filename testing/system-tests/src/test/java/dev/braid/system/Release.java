package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The release archive, unpacked in a folder, and its {@code braid} run from there. */
final class Release {
  /** How a command ended. */
  record Ended(int status, String out, String err) {
    private static final ObjectMapper JSON = new ObjectMapper();

    JsonNode json() {
      return parse(out);
    }

    List<JsonNode> jsonLines() {
      return out.lines().map(Ended::parse).toList();
    }

    private static JsonNode parse(String text) {
      try {
        return JSON.readTree(text);
      } catch (IOException e) {
        throw new AssertionError(text, e);
      }
    }
  }

  final Path folder;

  /** Added to that of each command. */
  final Map<String, String> environment = new HashMap<>();

  Release(Path folder) throws IOException {
    this.folder = folder;
    Process tar =
        new ProcessBuilder("tar", "-xzf", System.getProperty("release"), "--strip-components=1")
            .directory(folder.toFile())
            .start();
    assertThat(tar.onExit().join().exitValue()).isZero();
  }

  /** The words of the command are separated by single spaces. */
  ProcessBuilder command(String command) {
    List<String> words = new ArrayList<>(List.of(folder.resolve("braid").toString()));
    words.addAll(List.of(command.split(" ")));
    ProcessBuilder builder = new ProcessBuilder(words).directory(folder.toFile());
    builder.environment().keySet().removeIf(name -> name.matches("(BRAID|AWS)_.*"));
    builder.environment().putAll(environment);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  Ended run(String command, String input) {
    return run(command(command), input);
  }

  /** A line of bash, in which a pipeline fails if any of its commands does. */
  Ended shell(String line) {
    return run(command("").command("bash", "-o", "pipefail", "-c", line), "");
  }

  private Ended run(ProcessBuilder command, String input) {
    try {
      Path in = Files.writeString(folder.resolve("in"), input);
      Path out = folder.resolve("out");
      Path err = folder.resolve("err");
      Process process =
          command
              .redirectInput(in.toFile())
              .redirectOutput(out.toFile())
              .redirectError(err.toFile())
              .start();
      process.onExit().completeOnTimeout(null, 2 * Wait.LIMIT.toSeconds(), TimeUnit.SECONDS).join();
      int status = process.destroyForcibly().onExit().join().exitValue();
      return new Ended(status, Files.readString(out), Files.readString(err));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Ended succeed(String command, String input) {
    Ended ended = run(command, input);
    assertThat(ended.status).as("braid %s: %s", command, ended).isZero();
    return ended;
  }

  String text(String command) {
    return succeed(command, "").out;
  }

  JsonNode json(String command) {
    return succeed(command + " --json", "").json();
  }

  /** Returns its complaint, which must not be a stack trace. */
  String fail(int status, String command, String input) {
    Ended ended = run(command, input);
    assertThat(ended.status).as("braid %s: %s", command, ended).isEqualTo(status);
    assertThat(ended.err).doesNotContain("\tat ");
    return ended.err + ended.out;
  }

  /** A signal arrives later, so this waits until every thread has stopped. */
  void pause(Process process) {
    assertThat(shell("kill -STOP " + process.pid()).status()).isZero();
    String states = "grep -h ^State /proc/" + process.pid() + "/task/*/status";
    Wait.until(
        () ->
            assertThat(shell(states).out().lines())
                .isNotEmpty()
                .allMatch(it -> it.contains("stopped")));
  }

  void resume(Process process) {
    assertThat(shell("kill -CONT " + process.pid()).status()).isZero();
  }
}
