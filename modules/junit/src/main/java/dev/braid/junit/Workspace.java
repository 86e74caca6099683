package dev.braid.junit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A temporary folder in which {@code braid} is run, and which outlives no test. */
final class Workspace implements AutoCloseable {
  private static final String RELEASE = "braid.release";

  /** Its input ends when the JVM does, even by SIGKILL. Ctrl-C must not end it before that. */
  private static final String CLEANER =
      "trap '' HUP INT TERM; read -r _; \"$0\" cluster down; rm -rf \"$1\"";

  private final Path folder;
  private final String launcher;
  private final Process cleaner;

  Workspace() {
    String given = System.getProperty(RELEASE, "");
    Path release = Path.of(given).toAbsolutePath();
    boolean isArchive = Files.isRegularFile(release);
    if (!given.isEmpty() && !isArchive && !Files.isExecutable(release.resolve("braid"))) {
      throw new IllegalArgumentException(
          RELEASE + " is " + release + ", which is neither a release's folder nor its archive");
    }
    try {
      folder = Files.createTempDirectory("braid-junit-");
      launcher =
          given.isEmpty() ? "braid" : (isArchive ? folder : release).resolve("braid").toString();
      cleaner =
          builderOf(List.of("sh", "-c", CLEANER, launcher, folder.toString()))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isArchive) {
      run("tar", List.of("-xzf", release.toString(), "--strip-components=1"));
    }
  }

  String braid(List<String> words) {
    return run(launcher, words);
  }

  String read(String file) {
    try {
      return Files.readString(folder.resolve(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String run(String program, List<String> words) {
    List<String> command = new ArrayList<>(List.of(program));
    command.addAll(words);
    try {
      Path out = Files.createTempFile(folder, "out-", "");
      Path err = Files.createTempFile(folder, "err-", "");
      Process process =
          builderOf(command).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      process.getOutputStream().close();
      int status = await(process);
      if (status != 0) {
        throw new IllegalStateException(
            "%s ended with %d:%n%s%s"
                .formatted(command, status, Files.readString(out), Files.readString(err)));
      }
      return Files.readString(out);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot run " + program + ". Put it on the PATH, or set -D" + RELEASE + ": " + e, e);
    }
  }

  /** A developer's variables may name a real cluster, which no test's command must reach. */
  private ProcessBuilder builderOf(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
    builder
        .environment()
        .keySet()
        .removeIf(it -> it.startsWith("BRAID_") || it.equals("JAVA_OPTS"));
    return builder;
  }

  private static int await(Process process) {
    try {
      return process.waitFor();
    } catch (InterruptedException e) {
      process.destroy();
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while a command ran", e);
    }
  }

  @Override
  public void close() {
    try {
      cleaner.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cleaner.onExit().join();
  }
}
