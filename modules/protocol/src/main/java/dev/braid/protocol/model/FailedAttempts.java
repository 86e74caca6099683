package dev.braid.protocol.model;

/** How often an unhandled message has failed. It goes with its slice from worker to worker. */
public record FailedAttempts(long offset, long position, int count) {
  /** For one slice. A worker stops reading long before so many fail. */
  public static final int MOST = 1_024;
}
