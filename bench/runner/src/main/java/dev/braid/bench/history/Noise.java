package dev.braid.bench.history;

/**
 * What a small process beside the run saw in one second. It explains latencies, and excuses none.
 *
 * @param stolenShare of the machine's CPU time, taken by its hypervisor
 * @param schedulingMillis the most by which it woke late from a sleep
 * @param fsyncMillis its longest fsync, on the disk that the run uses
 * @param echoMillis its longest round trip to another load machine, or 0 if there is none
 */
public record Noise(
    int second,
    double stolenShare,
    double schedulingMillis,
    double fsyncMillis,
    double echoMillis) {
  public Noise worst(Noise other) {
    return new Noise(
        second,
        Math.max(stolenShare, other.stolenShare),
        Math.max(schedulingMillis, other.schedulingMillis),
        Math.max(fsyncMillis, other.fsyncMillis),
        Math.max(echoMillis, other.echoMillis));
  }
}
