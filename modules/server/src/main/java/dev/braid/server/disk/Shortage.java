package dev.braid.server.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retries a system call while space or file descriptors have run out: that passes, and says nothing
 * about the data. Never use it for a sync: after one fails, the kernel may have dropped the pages
 * that a retry would seem to save.
 */
final class Shortage {
  private static final Logger LOG = LoggerFactory.getLogger(Shortage.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Java gives only the text of an errno. Nodes are started with messages in English. */
  private static final List<String> SIGNS =
      List.of("No space left on device", "Disk quota exceeded", "Too many open files");

  interface Attempt<T> {
    T run() throws IOException;
  }

  private Shortage() {}

  static <T> T waitOut(Path path, Attempt<T> attempt) throws IOException {
    for (boolean first = true; ; first = false) {
      try {
        return attempt.run();
      } catch (IOException e) {
        if (SIGNS.stream().noneMatch(String.valueOf(e.getMessage())::contains)) {
          throw e;
        }
        if (first) {
          LOG.warn("waiting to use {}: {}", path, e.getMessage());
        }
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }
}
