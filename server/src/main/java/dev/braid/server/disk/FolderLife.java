package dev.braid.server.disk;

import dev.braid.protocol.port.Clock;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One life of a folder, from its creation to its removal, shared by all of its queues. */
final class FolderLife {
  private static final String REMOVED = ".removed-";
  private static final long SHAVING_BYTES = 4 << 20;
  private static final long SHAVING_NANOS = 20 * Clock.MILLISECOND;

  final Path path;

  private final CompletableFuture<Void> nameIsFree;
  private final CompletableFuture<Void> gone = new CompletableFuture<>();
  private volatile boolean doomed;

  /** The {@code previous} life of the same name, if there was one, may still be being removed. */
  FolderLife(Path path, FolderLife previous) {
    this.path = path;
    this.nameIsFree = previous == null ? CompletableFuture.completedFuture(null) : previous.gone;
  }

  void awaitName() {
    nameIsFree.join();
  }

  synchronized void create() throws IOException {
    awaitName();
    if (!isGone()) {
      createDurably(path);
      sync(path); // A killed process may have left a rename that is only in the cache.
    }
  }

  void doom() {
    doomed = true;
  }

  boolean isDoomed() {
    return doomed;
  }

  boolean isGone() {
    return gone.isDone();
  }

  /** Renamed first, so that a crash leaves the folder whole or not at all. */
  synchronized void remove(OpenFiles openFiles, BooleanSupplier hurried) throws IOException {
    if (isGone()) {
      return;
    }
    Path removed = path.resolveSibling(REMOVED + path.getFileName());
    Shortage.outwait(path, () -> Files.move(path, removed, StandardCopyOption.ATOMIC_MOVE));
    sync(path.getParent());
    openFiles.forget(path);
    for (String name : names(removed)) {
      whittle(removed.resolve(name), hurried);
    }
    delete(removed);
    gone.complete(null);
  }

  /** Freeing a whole segment at once holds up every sync on the disk, for 10 to 30 ms. */
  private static void whittle(Path file, BooleanSupplier hurried) throws IOException {
    try (FileChannel channel =
        Shortage.outwait(file, () -> FileChannel.open(file, StandardOpenOption.WRITE))) {
      while (channel.size() > SHAVING_BYTES && !hurried.getAsBoolean()) {
        channel.truncate(channel.size() - SHAVING_BYTES);
        LockSupport.parkNanos(SHAVING_NANOS);
      }
    }
  }

  static void finishRemovals(Path root) throws IOException {
    for (String name : names(root)) {
      if (name.startsWith(REMOVED)) {
        delete(root.resolve(name));
      }
    }
  }

  static void createDurably(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createDurably(folder.getParent());
      Shortage.outwait(folder, () -> Files.createDirectories(folder));
      sync(folder.getParent());
    }
  }

  static void sync(Path folder) throws IOException {
    try (FileChannel entries = Shortage.outwait(folder, () -> FileChannel.open(folder))) {
      entries.force(true);
    }
  }

  /** In order. A folder that is missing has none. */
  @SuppressWarnings("StreamResourceLeak")
  static List<String> names(Path folder) throws IOException {
    try (Stream<Path> entries = Shortage.outwait(folder, () -> Files.list(folder))) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    }
  }

  private static void delete(Path folder) throws IOException {
    for (String name : names(folder)) {
      Files.delete(folder.resolve(name));
    }
    Files.delete(folder);
  }
}
