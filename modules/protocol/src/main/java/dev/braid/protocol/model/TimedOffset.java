package dev.braid.protocol.model;

/**
 * An offset, and the time of day of its message.
 *
 * @param millis {@link #NO_TIME} at a lane's end, and when only its start was asked for
 */
public record TimedOffset(long offset, long millis) {
  public static final long NO_TIME = -1;
}
