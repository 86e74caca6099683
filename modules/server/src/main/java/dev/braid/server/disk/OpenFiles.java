package dev.braid.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.braid.server.memory.Kernel;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The files used last, kept open for readers and writers alike. No system call is made under its
 * lock, so a slow open or delete holds up nobody else.
 */
final class OpenFiles {
  static final int KEPT = 256;

  private final SequencedMap<Path, Handle> kept = new LinkedHashMap<>(KEPT, 0.75f, true);

  /** Counts renames and deletes. A file opened across one may no longer have its name. */
  private long changes;

  /** An open file, which stays open until the last of its users has closed it. */
  static final class Handle implements AutoCloseable {
    final FileChannel channel;

    /** Whether its folder has been synced since it was opened, whoever created it. */
    volatile boolean nameIsDurable;

    private final AtomicBoolean readsAhead = new AtomicBoolean(true);
    private final AtomicInteger users = new AtomicInteger(1);

    private Handle(FileChannel channel) {
      this.channel = channel;
    }

    void stopReadingAhead() {
      if (readsAhead.getAndSet(false)) {
        Kernel.stopReadingAhead(channel);
      }
    }

    private Handle share() {
      users.incrementAndGet();
      return this;
    }

    @Override
    public void close() throws IOException {
      if (users.decrementAndGet() == 0) {
        channel.close();
      }
    }
  }

  /** Throws {@link java.nio.file.NoSuchFileException} if it is missing, and not to be created. */
  Handle open(Path file, boolean create) throws IOException {
    long changesBefore;
    synchronized (this) {
      Handle handle = kept.get(file);
      if (handle != null) {
        return handle.share();
      }
      changesBefore = changes;
    }
    var options = create ? Set.of(READ, WRITE, CREATE) : Set.of(READ, WRITE);
    Handle opened = new Handle(Shortage.waitOut(file, () -> FileChannel.open(file, options)));
    Handle evicted = null;
    synchronized (this) {
      if (changes == changesBefore && !kept.containsKey(file)) {
        kept.put(file, opened.share());
        evicted = kept.size() > KEPT ? kept.pollFirstEntry().getValue() : null;
      }
    }
    if (evicted != null) {
      evicted.close();
    }
    return opened;
  }

  /** Closes a file once nobody is using it. */
  void evict(Path file) throws IOException {
    Handle evicted;
    synchronized (this) {
      evicted = kept.remove(file);
    }
    if (evicted != null) {
      evicted.close();
    }
  }

  /** To be called after this file or folder has been renamed, replaced or deleted. */
  void forget(Path path) throws IOException {
    List<Handle> stale = new ArrayList<>();
    synchronized (this) {
      changes++;
      kept.entrySet()
          .removeIf(file -> file.getKey().startsWith(path) && stale.add(file.getValue()));
    }
    for (Handle handle : stale) {
      handle.close();
    }
  }
}
