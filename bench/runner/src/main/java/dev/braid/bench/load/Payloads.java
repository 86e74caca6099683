package dev.braid.bench.load;

import dev.braid.bench.workload.Workload;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Payloads: {@code order:int64 serial:int64 scheduled:int64}, then random bytes or JSON, to a
 * log-normal size.
 */
public final class Payloads {
  private static final int HEADER_BYTES = 24;

  /** A message's limit, less room for its key and sub-key. */
  private static final int MOST_BYTES = (1 << 20) - 2048;

  /** How many standard deviations above the median the 99th percentile lies. */
  private static final double P99_DEVIATIONS = 2.3263478740408408;

  private final SplittableRandom random;
  private final double median;
  private final double sigma;

  /** Null if payloads are random. */
  private final PaymentEvents events;

  Payloads(Workload.Traffic traffic, SplittableRandom random) {
    this.random = random;
    this.median = traffic.medianBytes();
    this.sigma = Math.log(traffic.p99Bytes() / median) / P99_DEVIATIONS;
    this.events = traffic.json() ? new PaymentEvents(random) : null;
  }

  byte[] make(long order, long serial, long scheduled) {
    int size =
        Math.clamp(
            Math.round(median * Math.exp(sigma * random.nextGaussian())), HEADER_BYTES, MOST_BYTES);
    ByteBuffer payload =
        ByteBuffer.allocate(size).putLong(order).putLong(serial).putLong(scheduled);
    if (events != null) {
      events.fill(payload, order);
    }
    while (payload.remaining() >= Long.BYTES) {
      payload.putLong(random.nextLong());
    }
    while (payload.hasRemaining()) {
      payload.put((byte) random.nextInt());
    }
    return payload.array();
  }

  public static long order(byte[] payload) {
    return field(payload, 0);
  }

  static long serial(byte[] payload) {
    return field(payload, 8);
  }

  static long scheduled(byte[] payload) {
    return field(payload, 16);
  }

  /** A payload too short to be ours gets an ID that was never sent. */
  private static long field(byte[] payload, int at) {
    return payload.length < HEADER_BYTES ? -1 : ByteBuffer.wrap(payload).getLong(at);
  }

  static int digest(String key, String subKey, byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return ((int) checksum.getValue() * 31 + key.hashCode()) * 31 + subKey.hashCode();
  }
}
