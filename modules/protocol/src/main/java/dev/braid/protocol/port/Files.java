package dev.braid.protocol.port;

import java.util.List;
import java.util.Optional;

/** Blocking reads of a folder, for tasks that run off the loop. */
public interface Files {
  /** The size of a file that is there, and cannot be opened. No sound file is as large. */
  long UNOPENABLE = Integer.MAX_VALUE;

  /** In order of name. */
  List<String> list();

  /** -1 if the file is missing; or {@link #UNOPENABLE}. */
  long size(String file);

  /** False if the file is missing, too short or unreadable. */
  boolean read(String file, long at, byte[] into, int from, int length);

  /**
   * Makes later reads of a file return only what is durable. A process that was killed leaves dirty
   * pages, which this syncs. A failed fsync leaves pages that Linux marks clean though they were
   * never written, which this drops from the page cache.
   */
  void settle(String file);

  /** The same files as a reboot would find them: opened by name, and read from the device. */
  default Files uncached() {
    return this;
  }

  /** Says that parts of a file will be read here and there, so that no more need be fetched. */
  default void expectJumps(String file) {}

  default Optional<byte[]> readAll(String file) {
    long size = size(file);
    if (size < 0 || size > Integer.MAX_VALUE - 8) {
      return Optional.empty();
    }
    byte[] bytes = new byte[(int) size];
    return read(file, 0, bytes, 0, bytes.length) ? Optional.of(bytes) : Optional.empty();
  }
}
