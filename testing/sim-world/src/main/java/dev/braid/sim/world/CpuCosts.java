package dev.braid.sim.world;

/**
 * What work costs a machine, in nanoseconds.
 *
 * @param event its loop's time for each timer, task, disk event or frame that it is handed
 * @param frame its loop's further time to read or write a frame
 * @param eachByte the same for each byte of it, which stands for the work on entries and messages
 * @param handshake the time of another thread, which accepts connections one after another
 */
public record CpuCosts(long event, long frame, double eachByte, long handshake) {
  static final CpuCosts FREE = new CpuCosts(0, 0, 0, 0);

  /** Those of a machine that takes so many times as long. */
  public CpuCosts times(double factor) {
    return new CpuCosts(
        (long) (event * factor),
        (long) (frame * factor),
        eachByte * factor,
        (long) (handshake * factor));
  }

  long of(int bytes) {
    return frame + (long) (eachByte * bytes);
  }
}
