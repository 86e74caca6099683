package dev.braid.archive.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** A file for each object, on a file system that has hard links. */
final class FolderStore implements Store {
  private static final String UNFINISHED = ".unfinished-";

  /** Messages are stored in the clear. */
  private static final FileAttribute<?> PRIVATE_FILE = permissions("rw-------");

  private static final FileAttribute<?> PRIVATE_FOLDER = permissions("rwx------");

  private final Path root;
  private final Duration timeout;

  /**
   * The root's folders in which it has written. One that goes, as with an unmounted volume, is
   * neither made again nor taken for empty.
   */
  private final Set<Path> used = ConcurrentHashMap.newKeySet();

  /** A call to a volume that hangs cannot be interrupted, so it is left to one of these. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("braid-store").daemon().factory());

  FolderStore(Path root, Duration timeout) {
    this.timeout = timeout;
    this.root = root.toAbsolutePath();
  }

  private static FileAttribute<?> permissions(String text) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(text));
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    Path file = root.resolve(name);
    Path draft = file.resolveSibling(UNFINISHED + UUID.randomUUID());
    return call(
        "write",
        name,
        () -> {
          createFolder(file.getParent());
          used.add(topOf(name));
          try {
            sync(
                Files.write(
                    Files.createFile(draft, PRIVATE_FILE), bytes, StandardOpenOption.WRITE));
            Files.createLink(file, draft);
            return true;
          } catch (FileAlreadyExistsException taken) {
            return false;
          } finally {
            Files.deleteIfExists(draft);
            sync(file.getParent());
          }
        });
  }

  private void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      requireIfUsed(folder);
      createFolder(folder.getParent());
      try {
        Files.createDirectory(folder, PRIVATE_FOLDER);
      } catch (FileAlreadyExistsException e) {
        if (!Files.isDirectory(folder)) {
          throw e;
        }
      }
      sync(folder.getParent());
    }
  }

  private Path topOf(String name) {
    return root.resolve(Path.of(name).getName(0));
  }

  private void requireIfUsed(Path folder) throws IOException {
    if (used.contains(folder) && !Files.exists(folder)) {
      throw new IOException(folder + " has gone: is its volume mounted?");
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public void sync(String name) {
    call(
        "sync",
        name,
        () -> {
          sync(root.resolve(name).getParent());
          return null;
        });
  }

  @Override
  public Optional<byte[]> read(String name, long from, int length) {
    return call(
        "read",
        name,
        () -> {
          try (FileChannel channel = FileChannel.open(root.resolve(name))) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(channel.size() - from, 0, length));
            while (channel.read(bytes, from + bytes.position()) > 0) {}
            return Optional.of(bytes.array());
          } catch (NoSuchFileException missing) {
            requireIfUsed(topOf(name));
            return Optional.empty();
          }
        });
  }

  @Override
  public List<String> list(String folder) {
    return call(
        "list",
        folder,
        () -> {
          try (Stream<Path> files = Files.list(root.resolve(folder))) {
            return files
                .map(it -> it.getFileName().toString())
                .filter(it -> !it.startsWith(UNFINISHED))
                .sorted()
                .toList();
          } catch (NoSuchFileException missing) {
            requireIfUsed(topOf(folder));
            return List.of();
          }
        });
  }

  @Override
  public void delete(String name) {
    call("delete", name, () -> Files.deleteIfExists(root.resolve(name)));
  }

  private <T> T call(String verb, String name, Callable<T> work) {
    String cannot = "cannot " + verb + " " + root.resolve(name) + ": ";
    return new Progress().await(threads.submit(work), timeout, cannot);
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
