package dev.braid.protocol.port;

/**
 * Scales all of a node's limits on buffers alike, so that together they fit in the heap that its
 * committed state leaves. The loop sets the scale, and any thread may read it.
 */
public final class BufferLimits {
  private volatile double scale = 1;

  /** What is now left of a limit, which is so much on a node with heap to spare. */
  public long of(long fullBytes) {
    return (long) (scale * fullBytes);
  }

  public void setScale(double value) {
    scale = value;
  }
}
