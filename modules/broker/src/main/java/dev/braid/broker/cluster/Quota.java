package dev.braid.broker.cluster;

/** The most that one principal may have, in the whole cluster. */
public record Quota(long bytesPerSecond, long storedBytes, long lanes, long groups) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final Quota NONE = new Quota(UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED);
}
