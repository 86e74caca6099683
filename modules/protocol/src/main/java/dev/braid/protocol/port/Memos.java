package dev.braid.protocol.port;

import java.util.Optional;

/**
 * A few bytes for each of a disk's folders, kept in the machine's memory. They outlive the process
 * but not the boot, and no copy of the disk has them. A memo may vanish at any time, but never goes
 * back to an earlier value. Each call has taken effect when it returns.
 */
public interface Memos {
  /** False where the machine has no place for them. */
  boolean areKept();

  Optional<byte[]> read(String folder);

  /** Erases the memo if it cannot be written. */
  void write(String folder, byte[] bytes);

  void erase(String folder);
}
