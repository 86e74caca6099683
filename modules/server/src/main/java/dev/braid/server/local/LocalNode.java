package dev.braid.server.local;

import dev.braid.protocol.model.Address;
import dev.braid.server.Server;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One node of a local cluster. All that is known of it is in its folder, so that another process
 * can find it again: {@code node.conf}, {@code node.log}, {@code pid} and {@code data/}.
 */
public final class LocalNode {
  private static final String CONFIG_FLAG = "--config=";
  private static final Duration STOP_WAIT = Duration.ofSeconds(25);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final int LOG_LINES_IN_ERRORS = 20;

  private final int id;
  private final Path folder;
  private final Address address;
  private final Launch launch;
  private volatile ProcessHandle process;
  private volatile Process child;
  private volatile long logBytesAtStart;

  LocalNode(int id, Path folder, Address address, Launch launch) {
    this.id = id;
    this.folder = folder;
    this.address = address;
    this.launch = launch;
    this.process = findProcess().orElse(null);
  }

  public int id() {
    return id;
  }

  public Address address() {
    return address;
  }

  public Path data() {
    return folder.resolve("data");
  }

  /** Its standard output and error, over all of its starts. */
  public Path log() {
    return folder.resolve("node.log");
  }

  /** Its process, if that is running. */
  public Optional<ProcessHandle> process() {
    return Optional.ofNullable(process).filter(LocalNode::isRunning);
  }

  /** Starts the process, with any further flags, and does not wait for it. */
  public synchronized void start(String... flags) {
    if (process().isPresent()) {
      throw new IllegalStateException("node " + id + " is running already");
    }
    List<String> command = launch.command(id);
    command.addAll(List.of(CONFIG_FLAG + folder.resolve(LocalCluster.CONFIG), "--data=" + data()));
    command.addAll(List.of(flags));
    try {
      logBytesAtStart = log().toFile().length();
      child = launch.start(command, log());
      process = child.toHandle();
      Files.writeString(folder.resolve("pid"), process.pid() + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until it serves. If it dies or is late, the exception holds the end of its log. */
  public void awaitReady(Duration limit) {
    awaitReady(limit, List.of(this));
  }

  /** The same, but it tells of all these nodes, since it may be waiting for any of them. */
  void awaitReady(Duration limit, List<LocalNode> cluster) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!wasReady()) {
      List<LocalNode> failed = cluster.stream().filter(LocalNode::hasFailedToStart).toList();
      if (!failed.isEmpty() || System.nanoTime() - deadline > 0) {
        throw new IllegalStateException(
            (failed.isEmpty() ? cluster : failed)
                .stream().map(LocalNode::describe).collect(Collectors.joining("\n")));
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private boolean wasReady() {
    return logSinceStart().contains("node " + id + " " + Server.READY);
  }

  private boolean hasFailedToStart() {
    return process().isEmpty() && !wasReady();
  }

  private String describe() {
    String state =
        process().isEmpty() ? "has ended" + status() : wasReady() ? "runs" : "is not ready in time";
    List<String> lines = logSinceStart().lines().toList();
    int from = Math.max(0, lines.size() - LOG_LINES_IN_ERRORS);
    return "node %d %s. The end of %s:%n%s"
        .formatted(id, state, log(), String.join("\n", lines.subList(from, lines.size())));
  }

  /** A node that is killed logs nothing. Only the process that started it learns its status. */
  private String status() {
    return child == null ? "" : " with status " + child.onExit().join().exitValue();
  }

  /** SIGKILL. Returns once the process has gone. */
  public void kill() {
    process().ifPresent(ProcessHandle::destroyForcibly);
    if (!awaitEnd()) {
      throw new IllegalStateException("node " + id + " will not die");
    }
  }

  /** SIGTERM, and SIGKILL if that takes too long. Returns once the process has gone. */
  public void stop() {
    process().ifPresent(ProcessHandle::destroy);
    if (!awaitEnd()) {
      kill();
    }
  }

  /**
   * SIGSTOP. The signal goes to one thread, and the others run on until that one gets a core. So
   * this waits until the process has stopped.
   */
  public void pause() {
    signal("kill -STOP $0 && while ps -o state= -p $0 | grep -q '^[^TtZ]'; do :; done");
  }

  /** SIGCONT. */
  public void resume() {
    signal("kill -CONT $0");
  }

  /** Kills it, and deletes its data. */
  public void wipe() {
    kill();
    deleteTree(data());
  }

  static void deleteTree(Path root) {
    if (!Files.exists(root)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean awaitEnd() {
    long deadline = System.nanoTime() + STOP_WAIT.toNanos();
    while (process().isPresent() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    return process().isEmpty();
  }

  /** An orphan that has ended still counts as alive until it is reaped, which may be never. */
  private static boolean isRunning(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid(), "status"));
      return process.isAlive()
          && !(status.contains("(zombie)") && status.contains("Threads:\t1\n"));
    } catch (IOException goneOrNotLinux) {
      return process.isAlive();
    }
  }

  private void signal(String script) {
    long pid =
        process().orElseThrow(() -> new IllegalStateException("node " + id + " is down")).pid();
    try {
      Process kill = new ProcessBuilder("sh", "-c", script, Long.toString(pid)).start();
      if (kill.onExit().join().exitValue() != 0) {
        throw new IOException("could not signal node " + id);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String logSinceStart() {
    try (InputStream log = Files.newInputStream(log())) {
      log.skipNBytes(logBytesAtStart);
      return new String(log.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Process IDs are reused, so the process must also have been started with this node's file. */
  private Optional<ProcessHandle> findProcess() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(folder.resolve("pid")).strip()))
          .filter(
              found ->
                  Stream.of(found.info().arguments().orElse(new String[0]))
                      .anyMatch(this::namesItsConfig));
    } catch (IOException | NumberFormatException neverStarted) {
      return Optional.empty();
    }
  }

  /** The folder may have been reached through a link, and a copy of it may share the file. */
  private boolean namesItsConfig(String argument) {
    try {
      return argument.startsWith(CONFIG_FLAG)
          && Files.isSameFile(
              Path.of(argument.substring(CONFIG_FLAG.length())).resolveSibling(""), folder);
    } catch (IOException missing) {
      return false;
    }
  }
}
