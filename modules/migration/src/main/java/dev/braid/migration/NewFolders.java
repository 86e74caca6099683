package dev.braid.migration;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** The new data folders. They get their name only once all of them are whole and synced. */
final class NewFolders implements AutoCloseable {
  private final Path target;
  private final Path draft;

  NewFolders(Path given) throws IOException {
    target = given.toAbsolutePath();
    draft =
        Files.createTempDirectory(
            Files.createDirectories(target.getParent()), target.getFileName() + ".draft-");
  }

  static Path folderOf(int node, Path parent) {
    return parent.resolve("node-" + node);
  }

  void write(int node, Path name, byte[] bytes) throws IOException {
    Path file = folderOf(node, draft).resolve(name);
    Files.createDirectories(file.getParent());
    Files.write(file, bytes);
  }

  void commit() throws IOException {
    for (Path path : all()) {
      sync(path);
    }
    Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
    sync(target.getParent());
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Each folder comes after its files. */
  private List<Path> all() throws IOException {
    try (Stream<Path> paths = Files.walk(draft)) {
      return paths.toList().reversed();
    }
  }

  @Override
  public void close() throws IOException {
    if (Files.exists(draft)) {
      for (Path path : all()) {
        Files.delete(path);
      }
    }
  }
}
