package dev.braid.bench.run;

import dev.braid.bench.history.Time;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A process that this one started: told things on its input, and heard on its output. */
final class Child {
  private static final int LAST_LINES = 40;

  private final String name;
  private final Process process;
  private final Thread reader;
  private final Deque<String> lastLines = new ArrayDeque<>();
  private volatile boolean killed;
  private double cpuSeconds;
  private long peakBytes;

  Child(String name, List<String> command, Path log, Predicate<String> listener) {
    this.name = name;
    try {
      ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
      // A node would take these for settings, and a run is on the defaults.
      builder.environment().keySet().removeIf(variable -> variable.startsWith("BRAID_"));
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + name, e);
    }
    reader = Thread.ofPlatform().name(name).daemon().start(() -> read(log, listener));
  }

  private void read(Path log, Predicate<String> listener) {
    try (BufferedReader lines = process.inputReader();
        Writer out =
            Files.newBufferedWriter(log, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (String line; (line = lines.readLine()) != null; ) {
        if (!listener.test(line)) {
          remember(line);
          out.append(line).append('\n').flush();
        }
      }
    } catch (IOException e) {
      remember("(its output could not be read or logged: " + e + ")");
    }
  }

  private synchronized void remember(String line) {
    lastLines.add(line);
    if (lastLines.size() > LAST_LINES) {
      lastLines.remove();
    }
  }

  void tell(String line) {
    try {
      process.outputWriter().append(line + "\n").flush();
    } catch (IOException e) {
      remember("(it did not take '" + line + "')");
    }
  }

  /** SIGKILL, and waits for the end. */
  void kill() {
    killed = true;
    // In a long run an ended process's ID is used again, and onExit would wait for its new owner.
    if (process.isAlive()) {
      process.toHandle().destroyForcibly();
      process.onExit().join();
    }
  }

  /** For a script, whose own children would outlive it. */
  void killFamily() {
    List<ProcessHandle> descendants =
        process.isAlive() ? process.descendants().toList() : List.of();
    kill();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  void setStopped(boolean stopped) {
    if (!process.isAlive()) {
      return;
    }
    try {
      new ProcessBuilder("sh", "-c", "kill -" + (stopped ? "STOP " : "CONT ") + process.pid())
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for it to end, and for all that it said. False if it has not ended well in that time. */
  boolean awaitSuccess(Duration patience) {
    try {
      return reader.join(patience) && process.waitFor() == 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Its last words, if it has failed without being killed. */
  Optional<String> crash() {
    if (killed || process.isAlive() || awaitSuccess(Duration.ofSeconds(1))) {
      return Optional.empty();
    }
    synchronized (this) {
      return Optional.of(
          name
              + " stopped by itself, with status "
              + process.exitValue()
              + ":\n    "
              + String.join("\n    ", lastLines));
    }
  }

  synchronized double cpuSeconds() {
    measure();
    return cpuSeconds;
  }

  /** Its greatest resident size, or 0 where the system does not say. */
  synchronized long peakBytes() {
    measure();
    return peakBytes;
  }

  /** What it has used can be read only while it lives, and a kill must not wait for that. */
  synchronized void measure() {
    if (!process.isAlive()) {
      return;
    }
    process.info().totalCpuDuration().ifPresent(used -> cpuSeconds = Time.seconds(used.toNanos()));
    try (Stream<String> status =
        Files.lines(Path.of("/proc", Long.toString(process.pid()), "status"))) {
      status
          .filter(line -> line.startsWith("VmHWM:"))
          .forEach(line -> peakBytes = 1024 * Long.parseLong(line.replaceAll("\\D", "")));
    } catch (IOException | UncheckedIOException goneOrNotLinux) {
      // The last reading stands.
    }
  }
}
