package dev.braid.broker.cluster;

/**
 * Tells a network that is full from one that is faulty: far more is arriving than it is used to.
 * That would follow the lead wherever it went, so giving way would only spread the trouble.
 */
public final class InboundLoad {
  private static final double FACTOR = 1.25;

  /** Less than this in a tick fills no network, and varies too much to say. */
  private static final int LEAST_BYTES = 50_000;

  /** It takes more to explain stray losses, among echoes that are prompt. */
  private static final int LOSING_BYTES = 100_000;

  /** What the headers of its packet add to a frame. */
  private static final int FRAME_BYTES = 64;

  private static final int LATELY_TICKS = 10;
  private static final int USUAL_TICKS = 100;

  /** Producers that back off make lulls, which are not the end of it. */
  private static final int LINGERING_TICKS = 100;

  private long bytes;
  private boolean coping;
  private int gatheredTicks;
  private double lately;
  private double usual;

  public void onFrame(byte[] frame) {
    bytes += FRAME_BYTES + frame.length;
  }

  /** What is usual is learned only while the network is coping. */
  void tick(boolean coping) {
    this.coping = coping;
    lately += (bytes - lately) / LATELY_TICKS;
    usual += coping ? (bytes - usual) / USUAL_TICKS : 0;
    bytes = 0;
    boolean gathered = exceeds(gatheredTicks > 0 ? LEAST_BYTES : LOSING_BYTES);
    gatheredTicks = gathered ? LINGERING_TICKS : Math.max(0, gatheredTicks - 1);
  }

  /** No echo is prompt, as when all wait in one queue. */
  void onJam() {
    gatheredTicks = exceeds(LEAST_BYTES) ? LINGERING_TICKS : gatheredTicks;
  }

  private boolean exceeds(int least) {
    return lately > Math.max(least, FACTOR * usual);
  }

  /** A crowd that the network is coping with explains nothing. */
  public boolean isSwamping() {
    return gatheredTicks > 0 && !coping;
  }
}
