package dev.braid.bench.run;

import dev.braid.bench.workload.WorkloadException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The processes and the data of one run. However the run ends, none of either is left. */
final class Workspace implements AutoCloseable {
  private final Path root;
  private final Path history;
  private final List<String> jvmFlags;

  private final List<Child> children = new ArrayList<>();
  private final Thread hook;
  private boolean stopped;

  /**
   * The history and the processes' logs outlive the run only if {@code keptHistory} is not null.
   */
  Workspace(Path parent, Path keptHistory, List<String> jvmFlags, EarlyStop stop)
      throws IOException {
    this.jvmFlags = jvmFlags;
    if (keptHistory != null && Files.isDirectory(keptHistory)) {
      try (Stream<Path> files = Files.list(keptHistory)) {
        if (files.findAny().isPresent()) {
          throw new WorkloadException(
              keptHistory + " is not empty; a history needs a folder of its own");
        }
      }
    }

    root = Files.createTempDirectory(Files.createDirectories(parent), "bench-").toAbsolutePath();
    history =
        Files.createDirectories(keptHistory != null ? keptHistory : root.resolve("history"))
            .toAbsolutePath();
    hook =
        new Thread(
            () -> {
              if (!stop.isArmed()) {
                destroy();
              }
            },
            "clean-up");
    Runtime.getRuntime().addShutdownHook(hook);
  }

  Path root() {
    return root;
  }

  Path history() {
    return history;
  }

  /** Starts a JVM like this one. */
  Child java(String name, List<String> arguments, Predicate<String> listener) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:-UsePerfData"));
    command.addAll(jvmFlags);
    command.addAll(arguments);
    return start(name, command, listener);
  }

  /** Starts a process. Lines that {@code listener} does not claim go to the log of that name. */
  synchronized Child start(String name, List<String> command, Predicate<String> listener) {
    if (stopped) {
      throw new IllegalStateException("the run is over");
    }
    children.add(new Child(name, command, history.resolve(name + ".log"), listener));
    return children.getLast();
  }

  /** Kills every process, and lets no more start. */
  synchronized void stopProcesses() {
    stopped = true;
    children.forEach(Child::killFamily);
  }

  private synchronized void destroy() {
    stopProcesses();
    Disks.delete(root);
  }

  @Override
  public void close() {
    destroy();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException alreadyShuttingDown) {
      // The hook does no harm.
    }
  }
}
