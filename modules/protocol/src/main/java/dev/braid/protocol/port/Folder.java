package dev.braid.protocol.port;

import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A queue of changes to one folder, carried out in order and off the loop.
 *
 * <p>Until a sync, a crash may lose or tear any write, and any file that a write created. Truncate,
 * rename and delete are barriers: all that was queued before one is durable before it happens, and
 * it is durable before anything queued after it.
 *
 * <p>No error is reported. A write that finds the disk full is retried until there is room. Any
 * other failure, and above all a failed sync, stops the node.
 */
public interface Folder {
  /** Creates the file if need be. The bytes must not be changed afterwards. */
  void write(String file, long at, byte[] bytes);

  /** Does nothing if the file is missing. */
  void truncate(String file, long size);

  /** Atomically replaces {@code to}. Does nothing if {@code from} is missing. */
  void rename(String from, String to);

  /** Does nothing if the file is missing. */
  void delete(String file);

  /** Advises that a part of a file will not be read soon, and need not be kept in memory. */
  default void evict(String file, long from, long to) {}

  /** Calls back, on the loop and in order, once all that is in this queue is durable. */
  void sync(Runnable done);

  /**
   * Runs a task off the loop, and hands its result to {@code done} on the loop. It does not wait
   * for the queue, and reads may finish in any order.
   */
  <T> void read(Function<Files, T> task, Consumer<T> done);

  /**
   * Ends the queue after what is in it. With {@code remove}, then deletes the folder and its files.
   */
  void close(boolean remove);
}
