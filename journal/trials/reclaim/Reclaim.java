import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Frees one topic's bytes from a 64 MiB segment that it shares with another, by punching holes and
 * by rewriting; and times a group commit to one file and to one file for each topic. Linux only.
 *
 * <pre>java --enable-native-access=ALL-UNNAMED Reclaim.java FOLDER</pre>
 */
public class Reclaim {
  static final int SEGMENT = 64 << 20;
  static final int BLOCK = 4096;
  static final int PUNCH_HOLE_KEEP_SIZE = 3;
  static final MethodHandle OPEN = bind("open", ADDRESS, JAVA_INT);
  static final MethodHandle CLOSE = bind("close", JAVA_INT);
  static final MethodHandle FSYNC = bind("fsync", JAVA_INT);
  static final MethodHandle FALLOCATE = bind("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);

  /** Messages a second, and their size, of the topic that expires and of the one that is kept. */
  record Mix(String name, int expiring, int expiringBytes, int kept, int keptBytes) {}

  record Extent(int at, int length) {}

  public static void main(String[] args) throws Throwable {
    Path folder = Files.createDirectories(Path.of(args[0]));
    System.out.println("| Mix | Retained | Method | Left on disk | Written | Median time of 3 |");
    System.out.println("| --- | ---: | --- | ---: | ---: | ---: |");
    for (Mix mix :
        List.of(
            new Mix("100 KB clicks, 1 a second kept", 10, 100_000, 1, 200),
            new Mix("20,000 a second expire, 50 kept", 20_000, 300, 50, 300),
            new Mix("5,000 expire, 500 kept", 5_000, 300, 500, 300),
            new Mix("2,500 expire, 2,500 kept", 2_500, 300, 2_500, 300),
            new Mix("50 expire, 5,000 kept", 50, 300, 5_000, 300))) {
      for (boolean punch : List.of(true, false)) {
        measure(folder.resolve("segment"), mix, punch);
      }
    }
    for (int files : List.of(1, 2, 8, 1, 2, 8)) {
      commit(folder, files);
    }
  }

  static void measure(Path file, Mix mix, boolean punch) throws Throwable {
    long[] nanos = new long[3];
    long left = 0;
    long retained = 0;
    for (int run = 0; run < nanos.length; run++) {
      byte[] content = new byte[SEGMENT];
      new Random(run).nextBytes(content);
      List<Extent> kept = layOut(mix);
      retained = kept.stream().mapToLong(Extent::length).sum();
      try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
        out.write(ByteBuffer.wrap(content));
        out.force(true);
      }
      long began = System.nanoTime();
      Path result = punch ? punch(file, kept) : rewrite(file, kept);
      nanos[run] = System.nanoTime() - began;
      byte[] after = Files.readAllBytes(result);
      int packed = 0;
      for (Extent it : kept) {
        int at = punch ? it.at : packed;
        if (!Arrays.equals(content, it.at, it.at + it.length, after, at, at + it.length)) {
          throw new AssertionError("a retained message was lost");
        }
        packed += it.length;
      }
      Process du = new ProcessBuilder("du", "-B1", result.toString()).start();
      left = Long.parseLong(new String(du.getInputStream().readAllBytes()).split("\t")[0]);
      Files.delete(result);
    }
    Arrays.sort(nanos);
    System.out.printf(
        "| %s | %.2f MB | %s | %.2f MB | %.2f MB | %d ms |%n",
        mix.name,
        retained / 1e6,
        punch ? "punch" : "rewrite",
        left / 1e6,
        punch ? 0 : retained / 1e6,
        nanos[1] / 1_000_000);
  }

  /** An entry every 4 ms, sorted by topic, which is the best case for holes. */
  static List<Extent> layOut(Mix mix) {
    List<Extent> kept = new ArrayList<>();
    for (int entry = 0, at = 0; ; entry++) {
      at += 62 + due(mix.expiring, entry) * mix.expiringBytes;
      int length = due(mix.kept, entry) * mix.keptBytes;
      if (at + length > SEGMENT) {
        return kept;
      } else if (length > 0) {
        kept.add(new Extent(at, length));
      }
      at += length;
    }
  }

  static int due(long perSecond, int entry) {
    return (int) (perSecond * (entry + 1) / 250 - perSecond * entry / 250);
  }

  static Path punch(Path file, List<Extent> kept) throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invoke(arena.allocateFrom(file.toString()), 2);
      long from = 0;
      for (int i = 0; i <= kept.size(); i++) {
        long to = i == kept.size() ? SEGMENT : kept.get(i).at / BLOCK * BLOCK;
        if (to > from
            && (int) FALLOCATE.invoke(descriptor, PUNCH_HOLE_KEEP_SIZE, from, to - from) != 0) {
          throw new AssertionError("this file system cannot punch holes");
        }
        from =
            i == kept.size() ? 0 : Math.ceilDiv(kept.get(i).at + kept.get(i).length, BLOCK) * BLOCK;
      }
      FSYNC.invoke(descriptor);
      CLOSE.invoke(descriptor);
    }
    return file;
  }

  static Path rewrite(Path file, List<Extent> kept) throws Throwable {
    Path target = file.resolveSibling("rewritten");
    try (FileChannel in = FileChannel.open(file, READ);
        FileChannel out = FileChannel.open(target, CREATE, WRITE)) {
      ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
      for (Extent it : kept) {
        if (buffer.remaining() < it.length) {
          out.write(buffer.flip());
          buffer.clear();
        }
        in.read(buffer.slice(buffer.position(), it.length), it.at);
        buffer.position(buffer.position() + it.length);
      }
      out.write(buffer.flip());
      out.force(true);
    }
    Files.delete(file);
    return target;
  }

  /** 8 KB a commit, shared among the topics' files, each of which needs its own fsync. */
  static void commit(Path folder, int count) throws Throwable {
    List<FileChannel> files = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      files.add(FileChannel.open(folder.resolve("topic" + i), CREATE, WRITE));
    }
    long[] nanos = new long[500];
    for (int commit = 0; commit < nanos.length; commit++) {
      long began = System.nanoTime();
      for (FileChannel file : files) {
        file.write(ByteBuffer.allocate(8192 / count));
      }
      for (FileChannel file : files) {
        file.force(false);
      }
      nanos[commit] = System.nanoTime() - began;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%d files: median %.2f ms, p99 %.2f ms%n", count, nanos[250] / 1e6, nanos[495] / 1e6);
    for (int i = 0; i < count; i++) {
      files.get(i).close();
      Files.delete(folder.resolve("topic" + i));
    }
  }

  static MethodHandle bind(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
