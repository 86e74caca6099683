package dev.braid.broker.health;

/**
 * Measures this node's inbound traffic, to tell a saturated network from a faulty one. A surge
 * would follow leadership to any other node, so a leadership transfer would not help.
 */
public final class InboundLoad {
  private static final double FACTOR = 1.25;

  /** Fewer bytes than this in a tick cannot saturate a network, and are too noisy to compare. */
  private static final int MIN_BYTES = 50_000;

  /** What the headers of its packet add to a frame. */
  private static final int FRAME_BYTES = 64;

  private static final int RECENT_TICKS = 10;
  private static final int BASELINE_TICKS = 100;

  private long bytes;
  private double recentAverage;
  private double baseline;
  private int ticksSinceSurge = RECENT_TICKS;

  // Totals since the network was last healthy.
  private long unhealthyBytes;
  private long unhealthyTicks;
  private boolean congestedBySurge;

  public void onFrame(byte[] frame) {
    bytes += FRAME_BYTES + frame.length;
  }

  /** Updates the moving averages. The baseline is updated only while the network is healthy. */
  void tick(boolean clear) {
    recentAverage += (bytes - recentAverage) / RECENT_TICKS;
    baseline += clear ? (bytes - baseline) / BASELINE_TICKS : 0;
    ticksSinceSurge =
        isSurge(recentAverage, MIN_BYTES) ? 0 : Math.min(ticksSinceSurge + 1, RECENT_TICKS);
    unhealthyBytes = clear ? 0 : unhealthyBytes + bytes;
    unhealthyTicks = clear ? 0 : unhealthyTicks + 1;
    congestedBySurge &= !clear;
    bytes = 0;
  }

  /**
   * Called when no echo has been on time for half a second, as when all packets wait in one queue.
   * Inbound traffic waits there too, so the surge that filled the queue may have been visible only
   * earlier.
   */
  void onCongestion() {
    congestedBySurge |= ticksSinceSurge < RECENT_TICKS;
  }

  /**
   * Whether a surge explains the late echoes. If some are still on time, the minimum traffic is
   * doubled, and is averaged over the whole unhealthy period, since retransmissions arrive in
   * bursts.
   */
  public boolean isOverloaded() {
    return congestedBySurge
        || isSurge((double) unhealthyBytes / Math.max(1, unhealthyTicks), 2 * MIN_BYTES);
  }

  private boolean isSurge(double bytesPerTick, int least) {
    return bytesPerTick > Math.max(least, FACTOR * baseline);
  }
}
