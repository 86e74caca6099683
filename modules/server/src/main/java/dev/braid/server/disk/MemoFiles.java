package dev.braid.server.disk;

import dev.braid.protocol.port.Memos;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Memos as files in {@link SharedMemory}. Where there is none, there are no memos. */
final class MemoFiles implements Memos {
  private static final Logger LOG = LoggerFactory.getLogger(MemoFiles.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final SharedMemory memory;
  private final Set<String> written = new HashSet<>();
  private long retryAt = System.nanoTime();
  private boolean warned;

  MemoFiles(SharedMemory memory) {
    this.memory = memory;
  }

  @Override
  public boolean areKept() {
    return memory.exists();
  }

  @Override
  public Optional<byte[]> read(String folder) {
    Optional<byte[]> memo =
        memory
            .read(memory.fileOf(folder))
            .filter(it -> it.origin().equals(originOf(folder)))
            .map(SharedMemory.Page::bytes);
    // One that could not be kept up to date must not be relied on.
    memo.ifPresent(bytes -> write(folder, bytes));
    return memo.filter(_ -> written.contains(folder));
  }

  @Override
  public void write(String folder, byte[] bytes) {
    if (!written.contains(folder) && System.nanoTime() - retryAt < 0) {
      return;
    }
    try (FileChannel channel = memory.open(memory.fileOf(folder))) {
      memory.write(channel, folder, originOf(folder), bytes);
      written.add(folder);
    } catch (IOException e) {
      retryAt = System.nanoTime() + RETRY_NANOS;
      if (!warned) {
        warned = true;
        LOG.warn(
            "cannot keep a memo, so a restart while another node is down will need a vouch: {}",
            e.toString());
      }
      erase(folder);
    }
  }

  /** It names the file too, so that a copy of that is no memo. */
  private String originOf(String folder) {
    try {
      return memory.origin() + Files.getAttribute(memory.fileOf(folder), "fileKey");
    } catch (IOException deleted) {
      return "";
    }
  }

  /** Throws, and so stops the node, if a memo that it has written would be left to go stale. */
  @Override
  public void erase(String folder) {
    boolean wasWritten = written.remove(folder);
    try {
      if (wasWritten || memory.isOwn(memory.fileOf(folder))) {
        Files.deleteIfExists(memory.fileOf(folder));
      }
    } catch (IOException e) {
      if (wasWritten) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
