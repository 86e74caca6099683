package dev.braid.server.disk;

import dev.braid.protocol.port.Clock;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** One life of a folder, from its creation to its removal, shared by all of its queues. */
final class FolderLife {
  private static final String REMOVED = ".removed-";
  private static final long SHRINK_STEP_BYTES = 4 << 20;
  private static final long SHRINK_STEP_NANOS = 20 * Clock.MILLISECOND;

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
      Folders.createDurably(path);
      Folders.sync(path); // A killed process may have left a rename that is only in the cache.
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
    Shortage.waitOut(path, () -> Files.move(path, removed, StandardCopyOption.ATOMIC_MOVE));
    Folders.sync(path.getParent());
    openFiles.forget(path);
    for (String name : Folders.names(removed)) {
      shrinkGradually(removed.resolve(name), hurried);
    }
    Folders.delete(removed);
    gone.complete(null);
  }

  /** Freeing a whole segment at once holds up every sync on the disk, for 10 to 30 ms. */
  private static void shrinkGradually(Path file, BooleanSupplier hurried) throws IOException {
    try (FileChannel channel =
        Shortage.waitOut(file, () -> FileChannel.open(file, StandardOpenOption.WRITE))) {
      while (channel.size() > SHRINK_STEP_BYTES && !hurried.getAsBoolean()) {
        channel.truncate(channel.size() - SHRINK_STEP_BYTES);
        LockSupport.parkNanos(SHRINK_STEP_NANOS);
      }
    } catch (FileSystemException unopenable) {
      // It can still be deleted at once.
    }
  }

  static void finishRemovals(Path root) throws IOException {
    for (String name : Folders.names(root)) {
      if (name.startsWith(REMOVED)) {
        Folders.delete(root.resolve(name));
      }
    }
  }
}
