package dev.braid.broker.health;

import java.util.List;

/**
 * Measures what arrives at this node, to tell a network that is full from one that is faulty. A
 * surge of traffic would follow the lead to any other node, so handing over would only spread the
 * trouble.
 */
public final class InboundLoad {
  private static final double FACTOR = 1.25;

  /** Less than this in a tick fills no network, and varies too much to say. */
  private static final int LEAST_BYTES = 50_000;

  /** If some echoes are still prompt, it takes this much in a tick to explain the late ones. */
  private static final int LOSING_BYTES = 100_000;

  /** What the headers of its packet add to a frame. */
  private static final int FRAME_BYTES = 64;

  /** A full network delivers in every tick. What a lost packet held up comes in one or two. */
  private static final int STEADY_TICKS = 3;

  private static final int LATELY_TICKS = 10;
  private static final int USUAL_TICKS = 100;

  /** Producers that back off make lulls, which are not the end of a surge. */
  private static final int LINGERING_TICKS = 100;

  private long bytes;
  private boolean coping;
  private int busyTicks;
  private int surgeTicks;
  private int recentRiseTicks;
  private double lately;
  private double usual;
  private long appendBytes;
  private double appendsLately;
  private double appendsAtPeak;

  public void onFrame(byte[] frame) {
    bytes += FRAME_BYTES + frame.length;
  }

  /**
   * Entries from a leader, whose frame is counted too. A flooded log's followers get the flood as a
   * few large entries, each of which was arriving for several ticks.
   */
  public void onEntries(List<byte[]> entries) {
    long length = 0;
    for (byte[] entry : entries) {
      length += entry.length;
    }
    if (length > STEADY_TICKS * LEAST_BYTES && exceeds(0)) {
      surgeTicks = LINGERING_TICKS;
    }
  }

  /** Appends for its own logs, whose frame is counted too. */
  public void onAppends(int length) {
    appendBytes += FRAME_BYTES + length;
  }

  /** What is usual is learned only while the network is coping. */
  void tick(boolean coping) {
    this.coping = coping;
    lately += (bytes - lately) / LATELY_TICKS;
    usual += coping ? (bytes - usual) / USUAL_TICKS : 0;
    busyTicks = bytes > LEAST_BYTES ? Math.min(busyTicks + 1, STEADY_TICKS) : 0;
    bytes = 0;
    appendsLately += (appendBytes - appendsLately) / LATELY_TICKS;
    appendsAtPeak = Math.max(appendsLately, appendsAtPeak - appendsAtPeak / LINGERING_TICKS);
    appendBytes = 0;
    recentRiseTicks = exceeds(LEAST_BYTES) ? LATELY_TICKS : Math.max(0, recentRiseTicks - 1);
    boolean surging = exceeds(LOSING_BYTES) && busyTicks == STEADY_TICKS;
    surgeTicks = surging ? LINGERING_TICKS : Math.max(0, surgeTicks - 1);
  }

  /**
   * No echo has been prompt for half a second, as when all wait in one queue. Arrivals wait in it
   * too, so the rise that filled it may have been seen only before.
   */
  void onJam() {
    surgeTicks = recentRiseTicks > 0 ? LINGERING_TICKS : surgeTicks;
  }

  private boolean exceeds(int least) {
    return lately > Math.max(least, FACTOR * usual);
  }

  /** The part of a tick's arrivals that would follow the lead, with lulls left out. */
  long appendBytes() {
    return (long) appendsAtPeak;
  }

  /** A surge that the network is coping with explains nothing. */
  public boolean isSwamping() {
    return surgeTicks > 0 && !coping;
  }
}
