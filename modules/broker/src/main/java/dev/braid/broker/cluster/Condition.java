package dev.braid.broker.cluster;

/**
 * How a node is doing, for its peers to judge themselves against.
 *
 * @param swamped whether it is flooded
 * @param stalledNanos for how long its loop has stalled lately
 * @param echoNanos how long echoes from its quickest peer usually take
 * @param appendBytes the appends that its leaders have been offered in a tick, lately
 * @param delayMillis the least {@link Load#delayMillis} of the logs that it leads
 * @param latePercent how many of its timers have run late, lately
 */
public record Condition(
    boolean swamped,
    long stalledNanos,
    long echoNanos,
    long appendBytes,
    int delayMillis,
    int latePercent) {
  /** The delay of a node that leads nothing. */
  public static final int NO_LOGS = Integer.MAX_VALUE;
}
