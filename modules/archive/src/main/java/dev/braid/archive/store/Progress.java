package dev.braid.archive.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Times one call of a store from when it last moved, so that a slow link is no failure. */
final class Progress {
  /** Less does not count, so the retries of a small call do not prolong it. */
  private static final int STEP_BYTES = 256 << 10;

  private volatile long movedAt = System.nanoTime();

  InputStream watch(InputStream body) {
    return new FilterInputStream(body) {
      private long bytes;

      @Override
      public int read(byte[] into, int at, int length) throws IOException {
        int count = in.read(into, at, length);
        bytes += Math.max(0, count);
        if (bytes >= STEP_BYTES) {
          bytes = 0;
          movedAt = System.nanoTime();
        }
        return count;
      }
    };
  }

  /** Any failure's message begins with {@code cannot}. */
  <T> T await(Future<T> call, Duration timeout, String cannot) {
    while (true) {
      long since = movedAt;
      try {
        return call.get(since + timeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        throw new StoreException(cannot + e.getCause(), e.getCause());
      } catch (TimeoutException e) {
        if (since == movedAt) {
          throw new StoreException(cannot + "no answer in " + timeout.toSeconds() + " s", e);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new StoreException(cannot + "interrupted", e);
      }
    }
  }
}
