package dev.braid.server.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Calls to Linux that Java lacks. Elsewhere, or if it is refused, nothing happens. */
public final class Kernel {
  private static final int READ_ONLY = 0;
  private static final int WRITE_ONLY = 1;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final int FADVISE_RANDOM = 1;
  private static final int FADVISE_DONT_NEED = 4;
  private static final int MADVISE_POPULATE_WRITE = 23;
  private static final int INTERRUPTED = 4;
  private static final int NO_SPACE = 28;
  private static final int OVER_QUOTA = 122;

  private static final int WORKING_FOLDER = -100;
  private static final int STATX_DIOALIGN = 0x2000;
  private static final int STATX_BYTES = 256;
  private static final int STATX_DIO_OFFSET_ALIGN_AT = 156;

  private static final MethodHandle OPEN = bind("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = bind("close", JAVA_INT);
  private static final MethodHandle FADVISE =
      bind("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MADVISE = bind("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle ALLOCATE =
      bind("posix_fallocate", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle TRUNCATE = bind("ftruncate", JAVA_INT, JAVA_LONG);
  private static final MethodHandle STATX =
      bind("statx", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);

  public enum Allocation {
    DONE,
    NO_ROOM,
    UNSUPPORTED
  }

  private Kernel() {}

  /** Drops a part of a file from the page cache, so that the next writes reuse its pages. */
  public static void evict(Path file, long from, long to) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = call(OPEN, arena.allocateFrom(file.toString()), READ_ONLY);
      if (descriptor >= 0) {
        call(FADVISE, descriptor, from, to - from, FADVISE_DONT_NEED);
        call(CLOSE, descriptor);
      }
    }
  }

  /**
   * Whether Linux says that direct reads of a file reach its device, which it can from 6.1 on. That
   * such a read succeeds proves nothing: ext4 may serve it from the page cache.
   */
  public static boolean readsDirectly(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(file.toString());
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      return call(STATX, WORKING_FOLDER, name, 0, STATX_DIOALIGN, status) == 0
          && (status.get(JAVA_INT, 0) & STATX_DIOALIGN) != 0
          && status.get(JAVA_INT, STATX_DIO_OFFSET_ALIGN_AT) != 0;
    }
  }

  /**
   * Has a file read only what is asked for. The kernel would fetch megabytes more, which may be
   * another replica's to read, and a sync would wait behind them. It needs {@code sun.nio.ch} open.
   */
  public static void stopReadingAhead(FileChannel file) {
    try {
      Field field = file.getClass().getDeclaredField("fd");
      Method number = Class.forName("sun.nio.ch.IOUtil").getMethod("fdVal", FileDescriptor.class);
      if (field.trySetAccessible()) {
        call(FADVISE, number.invoke(null, field.get(file)), 0L, 0L, FADVISE_RANDOM);
      }
    } catch (ReflectiveOperationException anotherJdk) {
      // Then the kernel does as it likes.
    }
  }

  /** Opens a folder, and returns its descriptor; or -1. */
  public static int hold(Path folder) {
    try (Arena arena = Arena.ofConfined()) {
      return call(OPEN, arena.allocateFrom(folder.toString()), READ_ONLY | CLOSE_ON_EXEC);
    }
  }

  /** Makes a file that lasts until it is released, and returns its descriptor; or -1. */
  public static int createNameless(Path briefName) {
    try (Arena arena = Arena.ofConfined()) {
      Files.write(briefName, new byte[0]);
      int descriptor =
          call(OPEN, arena.allocateFrom(briefName.toString()), WRITE_ONLY | CLOSE_ON_EXEC);
      Files.delete(briefName);
      return descriptor;
    } catch (IOException refused) {
      return -1;
    }
  }

  /** Gives a part of a file its blocks, without writing them. */
  public static Allocation allocate(int descriptor, long from, long bytes) {
    return switch (call(ALLOCATE, descriptor, from, bytes)) {
      case 0 -> Allocation.DONE;
      case INTERRUPTED -> allocate(descriptor, from, bytes);
      case NO_SPACE, OVER_QUOTA -> Allocation.NO_ROOM;
      default -> Allocation.UNSUPPORTED;
    };
  }

  public static void truncate(int descriptor, long bytes) {
    call(TRUNCATE, descriptor, bytes);
  }

  public static void release(int descriptor) {
    call(CLOSE, descriptor);
  }

  /** How many cores the whole host has, whatever this process may use. */
  public static int onlineCores() {
    try {
      return (int)
          Files.readAllLines(Path.of("/proc/stat")).stream()
              .filter(line -> line.matches("cpu\\d+ .*"))
              .count();
    } catch (IOException notLinux) {
      return Runtime.getRuntime().availableProcessors();
    }
  }

  /** Each call is linked when it is first made, which would otherwise be in a sale. */
  public static void rehearse() {
    evict(Path.of("/dev/null"), 0, 1);
  }

  /** Gives pages to addresses of this process that have none yet. It changes no byte. */
  static void populate(long address, long bytes) {
    call(MADVISE, address, bytes, MADVISE_POPULATE_WRITE);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle bind(String name, MemoryLayout... parameters) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(it -> linker.downcallHandle(it, FunctionDescriptor.of(JAVA_INT, parameters)))
        .orElse(null);
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return function == null ? -1 : (int) function.invokeWithArguments(arguments);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
