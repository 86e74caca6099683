package dev.braid.server.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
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

  /** Java gives only an errno's text: these are glibc's, musl's and macOS's, in English. */
  private static final Pattern NO_SPACE =
      Pattern.compile("(?i)no space left on device|quota exceeded");

  private static final Pattern NO_DESCRIPTORS =
      Pattern.compile("Too many open files|No file descriptors available");

  private static final AtomicLong REFUSALS_OF_SPACE = new AtomicLong();

  interface Attempt<T> {
    T run() throws IOException;
  }

  private Shortage() {}

  /** How many of this process's calls have been refused for want of space. */
  static long refusalsOfSpace() {
    return REFUSALS_OF_SPACE.get();
  }

  static <T> T waitOut(Path path, Attempt<T> attempt) throws IOException {
    for (boolean first = true; ; first = false) {
      try {
        return attempt.run();
      } catch (IOException e) {
        String text = String.valueOf(e.getMessage());
        if (NO_SPACE.matcher(text).find()) {
          REFUSALS_OF_SPACE.incrementAndGet();
        } else if (!NO_DESCRIPTORS.matcher(text).find()) {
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
