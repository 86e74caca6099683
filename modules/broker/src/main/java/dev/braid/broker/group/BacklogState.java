package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.port.Clock;

/** What the reading of a backlog from disk remembers about one slice. */
final class BacklogState {
  /** How long a read waits for a worker to acknowledge its assignment. */
  private static final long ANNOUNCE_NANOS = 20 * Clock.MILLISECOND;

  /** Whether the slice's next page was last found to be only on disk. */
  private boolean onDisk;

  private int readsUnderWay;

  /** As the last read found; negative before any. */
  private double bytesPerOffset = -1;

  private boolean knownToWorker;
  private long announcedAt;

  /**
   * The slice's shared scan has gone on without it, and will not wait for it before this offset.
   */
  private long detachedUntil;

  /** When its scan last waited for a slice to catch up, which leaves workers idle for a while. */
  private long waitedAt;

  boolean isOnDisk() {
    return onDisk;
  }

  void setOnDisk(boolean value) {
    onDisk = value;
  }

  boolean isBeingRead() {
    return readsUnderWay > 0;
  }

  void onReadBegun() {
    readsUnderWay++;
  }

  void onReadEnded(long offsets, int bytes) {
    check(readsUnderWay > 0, "a read ends once");
    readsUnderWay--;
    bytesPerOffset = offsets > 0 ? (double) bytes / offsets : bytesPerOffset;
  }

  double bytesPerOffset(double estimate) {
    return bytesPerOffset < 0 ? estimate : bytesPerOffset;
  }

  void onAnnounced(long now) {
    knownToWorker = false;
    announcedAt = now;
  }

  void onReported() {
    knownToWorker = true;
  }

  /** Only then may a follower send pages: the worker drops those that overtake the assignment. */
  boolean isKnownToWorker() {
    return knownToWorker;
  }

  /** Whether the worker is about to acknowledge the assignment, which is worth a short wait. */
  boolean isBeingAnnounced(long now) {
    return !knownToWorker && now - announcedAt < ANNOUNCE_NANOS;
  }

  long detachedUntil() {
    return detachedUntil;
  }

  void detachUntil(long offset) {
    detachedUntil = offset;
  }

  long waitedAt() {
    return waitedAt;
  }

  void onWaited(long now) {
    waitedAt = now;
  }
}
