package dev.braid.archive.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** A file for each object, on a file system that has hard links. */
final class FolderStore implements Store {
  private static final String UNFINISHED = ".unfinished-";

  private final Path root;

  FolderStore(Path root) {
    this.root = root.toAbsolutePath();
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    Path file = root.resolve(name);
    Path draft = file.resolveSibling(UNFINISHED + UUID.randomUUID());
    try {
      createFolder(file.getParent());
      try {
        sync(Files.write(draft, bytes));
        Files.createLink(file, draft);
        return true;
      } catch (FileAlreadyExistsException taken) {
        return false;
      } finally {
        Files.deleteIfExists(draft);
        sync(file.getParent());
      }
    } catch (IOException e) {
      throw failure("write", name, e);
    }
  }

  private static void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(folder.getParent());
      Files.createDirectories(folder);
      sync(folder.getParent());
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public Optional<byte[]> read(String name, long from, int length) {
    try (FileChannel channel = FileChannel.open(root.resolve(name))) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(channel.size() - from, 0, length));
      while (channel.read(bytes, from + bytes.position()) > 0) {}
      return Optional.of(bytes.array());
    } catch (NoSuchFileException missing) {
      return Optional.empty();
    } catch (IOException e) {
      throw failure("read", name, e);
    }
  }

  @Override
  public List<String> list(String folder) {
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files
          .map(it -> it.getFileName().toString())
          .filter(it -> !it.startsWith(UNFINISHED))
          .sorted()
          .toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    } catch (IOException e) {
      throw failure("list", folder, e);
    }
  }

  @Override
  public void delete(String name) {
    try {
      Files.deleteIfExists(root.resolve(name));
    } catch (IOException e) {
      throw failure("delete", name, e);
    }
  }

  private StoreException failure(String verb, String name, IOException cause) {
    return new StoreException("cannot " + verb + " " + root.resolve(name) + ": " + cause, cause);
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
