package dev.braid.sim.scorecard;

/**
 * How one load went on one seed. Times are in milliseconds, and NaN where they do not apply.
 *
 * @param timeToSplit from a sale's start until its key's lane split; the slowest of those that did
 * @param worstSecond the highest p99 of any second, to acknowledgement or delivery, of the
 *     lane-mates, of a quiet key that takes half a worker, or of the other quiet keys
 * @param slowSeconds in how many seconds that p99 was 50 ms or more
 * @param hotMedian of the sales' deliveries
 * @param hotLateP99 of their deliveries in the last second at the peak
 * @param busyPercent of the workers' capacity, while they were a quarter of a second behind
 * @param extraLanes how many more lanes were open at the end than at the start
 * @param needlessSeals those in starting lanes that held no sale of a tenth of a second or more
 * @param longestWait of any send, for its acknowledgement
 */
record Score(
    double timeToSplit,
    double worstSecond,
    int slowSeconds,
    double hotMedian,
    double hotLateP99,
    double busyPercent,
    int seals,
    int extraLanes,
    int needlessSeals,
    double longestWait) {
  static final double QUIET_MILLIS = 50;
}
