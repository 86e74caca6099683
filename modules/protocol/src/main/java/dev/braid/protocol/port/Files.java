package dev.braid.protocol.port;

import java.util.List;
import java.util.Optional;

/** Blocking reads of a folder, for tasks that run off the loop. */
public interface Files {
  /** In order of name. */
  List<String> list();

  /** -1 if the file is missing. */
  long size(String file);

  /** False if the file is missing, too short or unreadable. */
  boolean read(String file, long at, byte[] into, int from, int length);

  /**
   * Makes later reads of a file return only what is durable. A process that was killed leaves dirty
   * pages, which this syncs. A failed fsync leaves pages that Linux marks clean though they were
   * never written, which this drops from the page cache.
   */
  void settle(String file);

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
