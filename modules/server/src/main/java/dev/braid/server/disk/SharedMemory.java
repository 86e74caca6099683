package dev.braid.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.braid.log.store.OtherFormatException;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data folder's files on a file system in memory, which other users and nodes may share. Each is
 * one page, and counts only if it is this user's alone.
 */
final class SharedMemory {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemory.class);

  static final Path HOME = Path.of("/dev/shm");

  private static final String PREFIX = "braid-memo-";
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rw-------");

  /** One call writes so much whole, even if the process is killed. */
  private static final int MOST_BYTES = 4096;

  /** A folder is also gone for a while as it is being replaced. */
  private static final Duration ORPHAN_AGE = Duration.ofMinutes(10);

  /**
   * A file's contents, after their length.
   *
   * @param folder the path of the folder that it is for
   * @param origin at least the {@link #origin} of the process that wrote it
   */
  record Page(String folder, String origin, byte[] bytes) {}

  private static final Codec<Page> CODEC = Codec.of(Page.class);

  private final Path home;
  private final DataFolder data;
  private String boot = UUID.randomUUID().toString();

  /** Null where there is no such file system. */
  private UserPrincipal user;

  SharedMemory(Path home, DataFolder data) {
    this.home = home;
    this.data = data;
    try {
      boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      if (Files.getFileStore(home).type().equals("tmpfs") && Files.isWritable(home)) {
        user = Files.getOwner(Path.of("/proc/self"));
        deleteOrphans();
      }
    } catch (IOException e) {
      LOG.debug("cannot use {}: {}", home, e.toString());
    }
  }

  boolean exists() {
    return user != null;
  }

  /** This boot and this very data folder, and not a copy. One process at a time has it. */
  String origin() {
    return boot + data.identity();
  }

  /** Those of any of this user's nodes, whose folders are gone. */
  private void deleteOrphans() throws IOException {
    long before = System.currentTimeMillis() - ORPHAN_AGE.toMillis();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(home, PREFIX + "*")) {
      for (Path file : files) {
        if (file.toFile().lastModified() < before
            && read(file).filter(it -> Files.notExists(Path.of(it.folder))).isPresent()) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  /** Containers may share the file system, and give their data folders one path. */
  Path fileOf(String folder) {
    UUID digest = UUID.nameUUIDFromBytes(pathOf(folder).getBytes(UTF_8));
    return home.resolve(PREFIX + data.node + "-" + digest);
  }

  private String pathOf(String folder) {
    return data.name + "/" + folder;
  }

  boolean isOwn(Path file) {
    if (user == null) {
      return false;
    }
    try {
      var its = Files.readAttributes(file, PosixFileAttributes.class, NOFOLLOW_LINKS);
      return its.isRegularFile() && its.owner().equals(user) && its.permissions().equals(PRIVATE);
    } catch (IOException absent) {
      return false;
    }
  }

  /** Creates it if need be. */
  FileChannel open(Path file) throws IOException {
    if (user == null) {
      throw new IOException(home + " is not a file system in memory");
    }
    return FileChannel.open(
        file,
        Set.of(READ, WRITE, isOwn(file) ? NOFOLLOW_LINKS : CREATE_NEW),
        PosixFilePermissions.asFileAttribute(PRIVATE));
  }

  Optional<Page> read(Path file) {
    return isOwn(file) ? readAny(file) : Optional.empty();
  }

  static Optional<Page> readAny(Path file) {
    try (FileChannel channel = FileChannel.open(file, NOFOLLOW_LINKS)) {
      return read(channel);
    } catch (IOException unusable) {
      return Optional.empty();
    }
  }

  static Optional<Page> read(FileChannel channel) throws IOException {
    ByteBuffer page = ByteBuffer.allocate(MOST_BYTES);
    var _ = channel.read(page, 0);
    int end = Integer.BYTES + Math.clamp(page.getInt(0), 0, MOST_BYTES);
    try {
      return SmallFile.decode(CODEC, Arrays.copyOfRange(page.array(), Integer.BYTES, end));
    } catch (OtherFormatException ofALaterRelease) {
      return Optional.empty();
    }
  }

  void write(FileChannel channel, String folder, String origin, byte[] bytes) throws IOException {
    byte[] stored = SmallFile.encode(CODEC, new Page(pathOf(folder), origin, bytes));
    ByteBuffer page = ByteBuffer.allocate(Integer.BYTES + stored.length);
    page.putInt(stored.length).put(stored).flip();
    if (page.limit() > MOST_BYTES || channel.write(page, 0) < page.limit()) {
      throw new IOException("a memo does not fit");
    }
  }
}
