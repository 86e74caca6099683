package dev.braid.protocol.model;

/**
 * Says which leader saved the message at an offset. Each leader draws a random stamp, so two lanes
 * that have the same stamp at one offset have the same messages up to there, whatever disks went
 * back. See journal/history-stamps.md.
 */
public record HistoryStamp(long offset, long stamp) {
  /** As in messages that were saved before format 5. */
  public static final long UNKNOWN = 0;
}
