package dev.braid.protocol.port;

import java.util.List;

/**
 * A node's data directory: a flat set of folders, each a flat set of files. Used only from the
 * node's event loop.
 */
public interface Disk {
  /** The folders that exist. Blocks, so it is for start-up. */
  List<String> folders();

  /**
   * Opens a new I/O queue on the folder, creating the folder if needed. Queues do not wait for each
   * other.
   */
  Folder open(String folder);

  /**
   * The free space, cached. It reflects this process's writes at once, and others' within a second.
   */
  long freeBytes();
}
