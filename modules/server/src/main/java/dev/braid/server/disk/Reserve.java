package dev.braid.server.disk;

import dev.braid.server.memory.Kernel;
import java.nio.file.Path;

/**
 * Holds a disk's reserve as a file with no name, and gives it up when space runs short.
 *
 * <p>The free space that a file system reports ignores a user's quota. A node under a quota learns
 * of it only when a write is refused, and would then have no room to commit the trim or the delete
 * that frees some. From then on, it measures its room by allocating it.
 */
final class Reserve implements AutoCloseable {
  private static final int STEPS = 32;

  private final long bytes;
  private int descriptor;
  private boolean held;

  /** Whether less can be written than the file system reports. */
  private boolean limited;

  private long refusalsSeen = Shortage.refusalsOfSpace();

  Reserve(Path folder, long bytes) {
    this.bytes = bytes;
    this.descriptor = bytes == 0 ? -1 : Kernel.createNameless(folder.resolve(".reserve"));
  }

  /** What it takes of the reported space. */
  synchronized long heldBytes() {
    return held ? bytes : 0;
  }

  /** How much can really be written, if the file system reports so much, the reserve included. */
  synchronized long writableBytes(long reportedBytes) {
    long refusals = Shortage.refusalsOfSpace();
    limited |= refusals != refusalsSeen;
    refusalsSeen = refusals;
    if (descriptor < 0 || reportedBytes / 3 < bytes) {
      release(); // This shortage is plain to see, so the broker keeps the reserve free itself.
      return reportedBytes;
    }
    if (!held) {
      // Taking it back must leave room to write, or the next message would be refused again.
      long wanted = limited ? 2 * bytes : bytes;
      long allocated = allocateUpTo(wanted);
      limited = allocated < wanted;
      held = !limited;
      Kernel.truncate(descriptor, held ? bytes : 0);
      return limited && descriptor >= 0 ? allocated : reportedBytes;
    }
    if (limited) {
      release();
      return writableBytes(reportedBytes);
    }
    return reportedBytes;
  }

  private long allocateUpTo(long wanted) {
    long allocated = 0;
    while (allocated < wanted) {
      long step = Math.min(Math.ceilDiv(bytes, STEPS), wanted - allocated);
      Kernel.Allocation outcome = Kernel.allocate(descriptor, allocated, step);
      if (outcome == Kernel.Allocation.UNSUPPORTED) {
        close();
      }
      if (outcome != Kernel.Allocation.DONE) {
        break;
      }
      allocated += step;
    }
    return allocated;
  }

  private void release() {
    if (held) {
      Kernel.truncate(descriptor, 0);
      held = false;
    }
  }

  @Override
  public synchronized void close() {
    Kernel.release(descriptor);
    descriptor = -1;
    held = false;
  }
}
