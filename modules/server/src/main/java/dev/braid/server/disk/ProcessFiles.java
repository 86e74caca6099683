package dev.braid.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.port.Processes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves which of a node's processes have ended. One has if it said so as it stopped, or if this
 * one has a lock that it held: the data folder's, or that of a file in {@link SharedMemory}, which
 * outlasts a change of disks. A proof that cannot be saved costs only a vouch.
 */
final class ProcessFiles implements Processes, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessFiles.class);

  private static final String FILE = "processes";
  private static final int MOST_ENDED = 16;

  /** The latest first. {@code running} is 0 once it has stopped. */
  private record Known(long running, List<Long> ended) {}

  private static final Codec<Known> CODEC = Codec.of(Known.class);

  private final long own = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final SharedMemory memory;
  private final Path folder;
  private final Executor offLoop;
  private final List<Long> ended = new ArrayList<>();
  private FileChannel inMemory;
  private boolean locked;
  private volatile boolean offered;
  private volatile boolean closed;

  ProcessFiles(SharedMemory memory, Path folder, Executor offLoop) {
    this.memory = memory;
    this.folder = folder;
    this.offLoop = offLoop;
    try {
      if (memory.isOwn(memory.fileOf("")) && lock()) {
        SharedMemory.read(inMemory).ifPresent(it -> learn(it, true));
      }
    } catch (IOException | OverlappingFileLockException e) {
      LOG.debug("cannot read of earlier processes: {}", e.toString());
    }
    SharedMemory.readAny(folder.resolve(FILE))
        .ifPresent(it -> learn(it, it.origin().equals(memory.origin())));
  }

  private boolean lock() throws IOException {
    inMemory = inMemory == null ? memory.open(memory.fileOf("")) : inMemory;
    locked = locked || inMemory.tryLock() != null;
    return locked;
  }

  private void learn(SharedMemory.Page page, boolean hasItsLock) {
    Known known = CODEC.decode(page.bytes());
    if (hasItsLock && known.running != 0) {
      ended.add(known.running);
    }
    ended.addAll(known.ended);
  }

  @Override
  public long own() {
    return own;
  }

  @Override
  public long offer() {
    if (!offered && !closed) {
      offered = true;
      offLoop.execute(this::save);
      try {
        if (lock()) {
          memory.write(inMemory, "", memory.origin(), encode());
        }
      } catch (IOException | OverlappingFileLockException e) {
        LOG.debug("cannot note this process in memory: {}", e.toString());
      }
    }
    return own;
  }

  @Override
  public boolean hasEnded(long process) {
    return ended.contains(process);
  }

  private byte[] encode() {
    List<Long> all = new ArrayList<>(closed ? List.of(own) : List.of());
    all.addAll(ended);
    return CODEC.encode(
        new Known(closed ? 0 : own, all.stream().distinct().limit(MOST_ENDED).toList()));
  }

  private synchronized void save() {
    try (FileChannel file = FileChannel.open(folder.resolve(FILE), CREATE, WRITE)) {
      memory.write(file, "", memory.origin(), encode());
      file.force(false);
      Folders.sync(folder);
    } catch (IOException e) {
      LOG.warn("cannot note this process on the disk: {}", e.toString());
    }
  }

  /** Only once the node can write nothing more, and so can record no epoch. */
  @Override
  public void close() throws IOException {
    closed = true;
    if (offered || !ended.isEmpty()) {
      save();
    }
    if (inMemory != null) {
      inMemory.close();
    }
  }
}
