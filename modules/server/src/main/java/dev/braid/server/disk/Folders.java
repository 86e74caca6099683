package dev.braid.server.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** System calls on a folder as a whole. */
final class Folders {
  /** Messages are stored in the clear, so other users may not enter their folders. */
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private Folders() {}

  static void createDurably(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createDurably(folder.getParent());
      Shortage.waitOut(folder, () -> Files.createDirectories(folder, OWNER_ONLY));
      sync(folder.getParent());
    }
  }

  /** Makes the names of its files durable. */
  static void sync(Path folder) throws IOException {
    try (FileChannel entries = Shortage.waitOut(folder, () -> FileChannel.open(folder))) {
      entries.force(true);
    }
  }

  /** In order. A folder that is missing has none. */
  @SuppressWarnings("StreamResourceLeak")
  static List<String> names(Path folder) throws IOException {
    try (Stream<Path> entries = Shortage.waitOut(folder, () -> Files.list(folder))) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    }
  }

  static void delete(Path folder) throws IOException {
    for (String name : names(folder)) {
      Files.delete(folder.resolve(name));
    }
    Files.delete(folder);
  }
}
