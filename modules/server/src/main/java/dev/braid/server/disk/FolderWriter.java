package dev.braid.server.disk;

import dev.braid.server.disk.OpenFiles.Handle;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The system calls behind one queue. Writes that follow on from each other become one. */
final class FolderWriter implements AutoCloseable {
  private static final int GATHERED_BYTES = 256 << 10;

  /** Each is held open, as a failure to write a file back is reported only to those who had it. */
  private static final int UNSYNCED_FILES = 16;

  private final Path folder;
  private final OpenFiles openFiles;
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer gathered = arena.allocate(GATHERED_BYTES).asByteBuffer();
  private final Set<Handle> unsynced = new LinkedHashSet<>();

  /** For each extension, the file that was begun last. */
  private final Map<String, Path> newest = new HashMap<>();

  /** Where the gathered bytes go, or null if no write is under way. */
  private String gatheredFile;

  private long gatheredAt;

  FolderWriter(Path folder, OpenFiles openFiles) {
    this.folder = folder;
    this.openFiles = openFiles;
  }

  void write(String file, long at, byte[] bytes) throws IOException {
    int done = 0;
    do {
      boolean follows = file.equals(gatheredFile) && at + done == gatheredAt + gathered.position();
      if (!follows || !gathered.hasRemaining()) {
        flush();
        gatheredFile = file;
        gatheredAt = at + done;
      }
      int count = Math.min(gathered.remaining(), bytes.length - done);
      gathered.put(bytes, done, count);
      done += count;
    } while (done < bytes.length);
  }

  /** Hands what is gathered to the kernel. */
  void flush() throws IOException {
    if (gatheredFile == null) {
      return;
    }
    Path path = folder.resolve(gatheredFile);
    Handle file = openFiles.open(path, true);
    if (!unsynced.add(file)) {
      file.close();
    }
    if (gatheredAt == 0) {
      closePredecessorOf(path);
    }
    gathered.flip();
    while (gathered.hasRemaining()) {
      Shortage.waitOut(path, () -> file.channel.write(gathered, gatheredAt + gathered.position()));
    }
    gathered.clear();
    gatheredFile = null;
    if (unsynced.size() >= UNSYNCED_FILES) {
      sync();
    }
  }

  /** XFS gives a growing file up to as much space again, and takes it back only at a close. */
  private void closePredecessorOf(Path file) throws IOException {
    String name = file.getFileName().toString();
    int dot = name.lastIndexOf('.');
    Path finished = dot < 0 ? null : newest.put(name.substring(dot), file);
    if (finished != null && !finished.equals(file)) {
      openFiles.evict(finished);
    }
  }

  void sync() throws IOException {
    flush();
    boolean namesAreDurable = true;
    for (Handle file : unsynced) {
      file.channel.force(false);
      namesAreDurable &= file.nameIsDurable;
    }
    if (!namesAreDurable) {
      Folders.sync(folder);
      unsynced.forEach(file -> file.nameIsDurable = true);
    }
    release();
  }

  void truncate(String name, long size) throws IOException {
    try (Handle file = openFiles.open(folder.resolve(name), false)) {
      file.channel.truncate(size).force(true);
    } catch (NoSuchFileException missing) {
      // There is nothing to cut.
    }
  }

  void rename(String from, String to) throws IOException {
    Path source = folder.resolve(from);
    Path target = folder.resolve(to);
    try {
      Shortage.waitOut(source, () -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
    } catch (NoSuchFileException missing) {
      return;
    }
    openFiles.forget(target);
    openFiles.forget(source);
    Folders.sync(folder);
  }

  void delete(String file) throws IOException {
    Path path = folder.resolve(file);
    if (Files.deleteIfExists(path)) {
      openFiles.forget(path);
      Folders.sync(folder);
    }
  }

  @Override
  public void close() throws IOException {
    arena.close();
    release();
  }

  private void release() throws IOException {
    for (Handle file : unsynced) {
      file.close();
    }
    unsynced.clear();
  }
}
