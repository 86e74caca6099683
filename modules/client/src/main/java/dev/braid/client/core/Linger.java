package dev.braid.client.core;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a split key's sends wait a moment for company on one connection.
 *
 * <p>A packet and its answer are most of what a message costs, so the key that is flooding the
 * machines pays a little latency to leave them free for the rest. Nobody else waits, and nor does
 * that key while no leader is busy, or its sends are too far apart to meet.
 */
public final class Linger {
  public static final long NANOS = 20 * Clock.MILLISECOND;
  private static final int FULL_FRAMES = 8;
  private static final int FULL_BYTES = 16 << 10;

  /** Sends that are usually closer than this save a packet in five, or more. */
  private static final long FRUITFUL_GAP_NANOS = 4 * NANOS;

  private static final long LONGEST_GAP_NANOS = 2 * FRUITFUL_GAP_NANOS;

  /** A caller that waits for each answer never brings company, and must not be slowed for long. */
  private static final int FRUITLESS_WAITS = 16;

  private static final long REST_NANOS = 5 * Clock.SECOND;

  private final Loop loop;
  private final Connection connection;

  /** Null if nothing is waiting. */
  private Company company;

  private long usualGapNanos = LONGEST_GAP_NANOS;
  private long lastAt;
  private int fruitlessWaits;
  private long restUntil;

  Linger(Loop loop, Connection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  private final class Company implements Runnable {
    final List<byte[]> frames = new ArrayList<>(FULL_FRAMES);
    int bytes;

    @Override
    public void run() {
      if (company == this) {
        flush();
        if (++fruitlessWaits >= FRUITLESS_WAITS) {
          fruitlessWaits = 0;
          restUntil = loop.nanos() + REST_NANOS;
        }
      }
    }
  }

  void send(byte[] frame) {
    long now = loop.nanos();
    long gap = now - lastAt;
    usualGapNanos +=
        (Math.min(gap, LONGEST_GAP_NANOS) - usualGapNanos) / (gap > Clock.SECOND ? 1 : 4);
    if (company != null && gap > Clock.MILLISECOND) {
      fruitlessWaits = 0;
    }
    lastAt = now;
    if (company == null && (usualGapNanos >= FRUITFUL_GAP_NANOS || now < restUntil)) {
      connection.send(frame);
      return;
    } else if (company == null) {
      company = new Company();
      loop.schedule(NANOS, company);
    }
    company.frames.add(frame);
    company.bytes += frame.length;
    if (company.frames.size() >= FULL_FRAMES || company.bytes >= FULL_BYTES) {
      flush();
    }
  }

  /** Sends whatever is waiting. */
  void flush() {
    if (company != null) {
      for (byte[] frame : company.frames) {
        connection.send(frame);
      }
      company = null;
    }
  }
}
