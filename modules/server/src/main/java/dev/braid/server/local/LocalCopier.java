package dev.braid.server.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * The process that writes a local cluster's partitioned copies. Its folder has {@code copier.log}
 * and {@code pid}, and exists only once it has been started.
 */
public final class LocalCopier {
  private static final Duration POLL = Duration.ofMillis(10);

  private final Path folder;
  private final Launch launch;

  /** The launch's main class must be the command line's. */
  public LocalCopier(Path cluster, Launch launch) throws IOException {
    this.folder = cluster.toRealPath().resolve("copier");
    this.launch = launch;
  }

  public boolean hasEverStarted() {
    return Files.exists(folder);
  }

  public Path log() {
    return folder.resolve("copier.log");
  }

  /** Does nothing if it is running. */
  public void start(List<String> arguments) throws IOException {
    if (process().isEmpty()) {
      Files.createDirectories(folder);
      List<String> command = launch.java();
      command.addAll(List.of(mark(), "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED"));
      command.addAll(
          List.of("--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED", launch.mainClass()));
      command.addAll(arguments);
      Files.writeString(folder.resolve("pid"), launch.start(command, log()).pid() + "\n");
    }
  }

  /** SIGKILL, since it holds nothing of its own. Returns once the process has gone. */
  public void stop() {
    process().ifPresent(ProcessHandle::destroyForcibly);
    while (process().isPresent()) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  public void delete() {
    stop();
    LocalNode.deleteTree(folder);
  }

  /** Process IDs are reused, so it must also have this argument. One that has ended has none. */
  private String mark() {
    return "-Dbraid.copier=" + folder;
  }

  private Optional<ProcessHandle> process() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(folder.resolve("pid")).strip()))
          .filter(it -> List.of(it.info().arguments().orElse(new String[0])).contains(mark()));
    } catch (IOException | NumberFormatException neverStarted) {
      return Optional.empty();
    }
  }
}
