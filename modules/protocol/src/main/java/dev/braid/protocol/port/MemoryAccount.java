package dev.braid.protocol.port;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One thread's view of what a principal holds of a {@link MemoryBudget}. Bytes may be charged on
 * one thread and released on another.
 *
 * <p>Like Linux's {@code percpu_counter}, a view publishes its changes in batches, so a charge is
 * usually a plain addition, and another thread's figure may be wrong by a batch.
 */
public final class MemoryAccount {
  private static final long BATCH_BYTES = 32 << 10;

  private final String principal;
  private final long nodeLimitBytes;
  private final AtomicLong nodeBytes;
  private final AtomicLong principalBytes;
  private long unpublishedBytes;

  MemoryAccount(
      String principal, long nodeLimitBytes, AtomicLong nodeBytes, AtomicLong principalBytes) {
    this.principal = principal;
    this.nodeLimitBytes = nodeLimitBytes;
    this.nodeBytes = nodeBytes;
    this.principalBytes = principalBytes;
  }

  public String principal() {
    return principal;
  }

  /** A view of the same account, for one other thread to use. */
  public MemoryAccount newView() {
    return new MemoryAccount(principal, nodeLimitBytes, nodeBytes, principalBytes);
  }

  /** Call before allocating. If there is no room, wait or reject the request. */
  public boolean hasRoom() {
    return hasRoomFor(0);
  }

  /** Whether there would still be room after charging this many bytes, which may be negative. */
  public boolean hasRoomFor(long bytes) {
    return heldBytes() + bytes < limitBytes();
  }

  /** Charges nothing, and returns false, if there is no room. */
  public boolean tryCharge(long bytes) {
    boolean fits = hasRoomFor(bytes);
    if (fits) {
      charge(bytes);
    }
    return fits;
  }

  /**
   * Charges unconditionally: for memory admitted by {@link #hasRoom}, or that replaces some just
   * released.
   */
  public void charge(long bytes) {
    unpublishedBytes += bytes;
    if (Math.abs(unpublishedBytes) >= BATCH_BYTES) {
      publish(unpublishedBytes);
      unpublishedBytes = 0;
    }
  }

  public void release(long bytes) {
    charge(-bytes);
  }

  /** Slower than {@link #release}, but safe on any thread. */
  public void releaseFromAnyThread(long bytes) {
    publish(-bytes);
  }

  public long heldBytes() {
    return Math.max(0, principalBytes.get() + unpublishedBytes);
  }

  /** The most that this principal could hold if the other principals kept what they have. */
  public long limitBytes() {
    return MemoryBudget.share(nodeLimitBytes, nodeBytes.get() - principalBytes.get());
  }

  private void publish(long bytes) {
    principalBytes.addAndGet(bytes);
    nodeBytes.addAndGet(bytes);
  }
}
