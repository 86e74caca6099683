package dev.braid.protocol.port;

import java.util.List;

/**
 * A node's data folder: a flat set of folders, each a flat set of files. Used from the node's loop
 * only.
 */
public interface Disk {
  /** The folders that exist. Blocks, so it is for start-up. */
  List<String> folders();

  /**
   * A new queue of changes to the folder, which is created if need be. Queues do not wait for each
   * other.
   */
  Folder open(String folder);

  /** Cheap, and perhaps a second out of date. */
  long freeBytes();
}
