package dev.braid.cli.command;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Standard output where it is a pipe, or a socket, which is what Node.js and systemd give a child
 * for one. Only Linux says what is still in it; elsewhere it always counts as empty.
 */
final class OutputPipe {
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  private static final int STDOUT = 1;
  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFSOCK = 0xc000;
  private static final long FIONREAD = 0x541b;
  private static final long SIOCOUTQ = 0x5411;
  private static final int POLLERR = 0x8;
  private static final int POLLHUP = 0x10;
  private static final int REVENTS_OFFSET = 6;

  /** A waiting reader empties the pipe sooner than the shortest sleep would end. */
  private static final long SPIN_NANOS = 100_000;

  private static final long LONGEST_SLEEP_NANOS = 10_000_000;

  private final MethodHandle ioctl =
      bind(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private final MethodHandle poll =
      bind("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private final MemorySegment unreadBytes = Arena.ofAuto().allocate(JAVA_INT);
  private final boolean socket;

  private OutputPipe(boolean socket) {
    this.socket = socket;
  }

  /** Empty if standard output is a file or a terminal. */
  static Optional<OutputPipe> find() throws IOException {
    int kind = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & S_IFMT;
    return kind == S_IFIFO || kind == S_IFSOCK
        ? Optional.of(new OutputPipe(kind == S_IFSOCK))
        : Optional.empty();
  }

  /** Returns once all that was written has been read. No event says so, and so it polls. */
  void awaitEmpty() throws IOException {
    long began = System.nanoTime();
    while (!isEmpty() && !hasLostReader()) {
      long waited = System.nanoTime() - began;
      if (waited < SPIN_NANOS) {
        Thread.yield();
      } else {
        LockSupport.parkNanos(Math.min(waited / 8, LONGEST_SLEEP_NANOS));
      }
    }
    // A socket that is closed discards what is unread, and then has an error.
    if (!isEmpty() || (socket && (events() & POLLERR) != 0)) {
      throw new IOException("Broken pipe");
    }
  }

  boolean hasLostReader() {
    return (events() & (POLLERR | POLLHUP)) != 0;
  }

  private boolean isEmpty() {
    long request = socket ? SIOCOUTQ : FIONREAD;
    try {
      return !LINUX
          || (int) ioctl.invokeExact(STDOUT, request, unreadBytes) < 0
          || unreadBytes.get(JAVA_INT, 0) == 0;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle bind(String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }

  private int events() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pollfd = arena.allocateFrom(JAVA_INT, STDOUT, 0);
      int ready = (int) poll.invokeExact(pollfd, 1L, 0);
      return ready > 0 ? pollfd.get(JAVA_SHORT, REVENTS_OFFSET) : 0;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
