package dev.braid.protocol.port;

import java.util.List;
import java.util.Optional;

/** Blocking reads of a folder, for tasks that run off the event loop. */
public interface Files {
  /** The file names, sorted. */
  List<String> list();

  /** The file's size, or -1 if it is missing. */
  long size(String file);

  /** False if the file is missing, too short or unreadable. */
  boolean read(String file, long at, byte[] into, int from, int length);

  /**
   * Makes later reads of a file return only what is durable. A process that was killed leaves dirty
   * pages, which this method fsyncs. A failed fsync leaves pages that Linux marks clean though they
   * were never written, which this method drops from the page cache.
   */
  void settle(String file);

  /** Advises that the file will be read at random offsets, so that read-ahead is useless. */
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
