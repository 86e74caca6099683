package dev.braid.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.braid.broker.node.SavedMetadata;
import dev.braid.protocol.model.Ids;
import dev.braid.server.memory.Kernel;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data folder, locked against every other node. Its name may come to mean another folder,
 * as when a volume is mounted there, so it is held open and its files are found from that.
 */
final class DataFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

  static final String LOCK = ".lock";

  /** Not hidden, since a shell's * must match it. */
  private static final Pattern START = Pattern.compile("start-[0-9a-f]{16}");

  /** As the operator gave it. */
  final Path name;

  /** On Linux, this leads to the folder that was locked, whatever becomes of its name. */
  final Path path;

  private final int descriptor;
  private FileChannel lock;
  private Object identity;

  private DataFolder(Path name) {
    this.name = name;
    this.descriptor = Kernel.hold(name);
    Path held = Path.of("/proc/self/fd/" + descriptor);
    this.path = Files.isDirectory(held) ? held : name;
  }

  /** Creates it if need be. Another node's is refused unchanged, unless {@code node} is none. */
  static DataFolder lock(Path folder, int node) throws IOException {
    Path name = folder.toAbsolutePath().normalize();
    Folders.createDurably(name);
    DataFolder data = new DataFolder(name);
    try {
      data.takeLock();
      data.requireOwner(node);
      data.markStart();
      return data;
    } catch (IOException e) {
      data.close();
      throw data.named(e);
    } catch (RuntimeException e) {
      data.close();
      throw e;
    }
  }

  private void requireOwner(int node) {
    try {
      if (node != Ids.NO_NODE) {
        SavedMetadata.requireOwner(
            Files.readAllBytes(path.resolve(SavedMetadata.FOLDER, SavedMetadata.FILE)), node);
      }
    } catch (IOException missingOrDamaged) {
      // The node recovers that file from its peers.
    }
  }

  private void takeLock() throws IOException {
    lock = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
    if (!tryLock()) {
      throw new IOException("another node is using " + name);
    }
    identity = identityOf(path);
  }

  /**
   * Each start gives one empty file a new name. So a backup that is copied over a later state of
   * the folder leaves two. The folder is synced before the node writes anything else.
   */
  private void markStart() throws IOException {
    List<String> marks = Folders.names(path).stream().filter(START.asMatchPredicate()).toList();
    if (marks.size() > 1) {
      throw new IOException(
          name + " is a mix of two copies: empty it, and then restore the backup into it");
    }
    Path mark = path.resolve("start-" + HexFormat.of().toHexDigits(new Random().nextLong()));
    try {
      if (marks.isEmpty()) {
        Files.createFile(mark);
      } else {
        Files.move(path.resolve(marks.getFirst()), mark, ATOMIC_MOVE);
      }
    } catch (IOException e) {
      // A node must start on a full disk.
      LOG.warn("cannot mark this start: {}", named(e).toString());
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException inThisProcess) {
      return false;
    }
  }

  private static Object identityOf(Path folder) throws IOException {
    return Files.readAttributes(folder.resolve(LOCK), BasicFileAttributes.class).fileKey();
  }

  /** False once it has been moved, emptied, unmounted or mounted over. */
  boolean hasItsName() {
    try {
      return Objects.equals(identity, identityOf(name));
    } catch (IOException gone) {
      return false;
    }
  }

  /** The same failure, in terms of the name that the operator knows. */
  IOException named(IOException failure) {
    return !path.equals(name) && failure.toString().contains(path + "/")
        ? new IOException(failure.toString().replace(path + "/", name + "/"), failure)
        : failure;
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
    Kernel.release(descriptor);
  }
}
