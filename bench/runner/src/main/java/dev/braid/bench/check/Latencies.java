package dev.braid.bench.check;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.braid.bench.history.Time;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/** A distribution of waits, to 1% and rounded up, in which a wait may be endless. Thread-safe. */
public final class Latencies {
  public static final long QUIET_LIMIT = 50 * Time.MILLISECOND;

  private final IntCountsHistogram micros = new IntCountsHistogram(2);
  private long endless;
  private long overLimit;

  /** The form in which it travels between machines. */
  record Packed(byte[] micros, long endless, long overLimit) {}

  public Latencies() {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Latencies(Packed packed) throws DataFormatException {
    micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(packed.micros()), 0));
    endless = packed.endless();
    overLimit = packed.overLimit();
  }

  @JsonValue
  synchronized Packed pack() {
    ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity() + 64);
    int length = micros.encodeIntoCompressedByteBuffer(bytes);
    return new Packed(Arrays.copyOf(bytes.array(), length), endless, overLimit);
  }

  /** Records the wait between two times; {@code until} may be {@link Time#NEVER}. */
  synchronized void record(long from, long until) {
    if (until == Time.NEVER) {
      endless++;
    } else {
      micros.recordValue(Math.max(0, until - from) / 1_000);
    }
    overLimit += until - from > QUIET_LIMIT ? 1 : 0;
  }

  public synchronized Latencies add(Latencies other) {
    micros.add(other.micros);
    endless += other.endless;
    overLimit += other.overLimit;
    return this;
  }

  public synchronized long count() {
    return micros.getTotalCount() + endless;
  }

  public synchronized double shareOverLimit() {
    return (double) overLimit / count();
  }

  /** In milliseconds, and infinite if it falls among the endless waits. */
  public synchronized double quantileMillis(double quantile) {
    long finite = micros.getTotalCount();
    double rank = Math.ceil(quantile * count() - 1e-9);
    if (rank > finite) {
      return Double.POSITIVE_INFINITY;
    }
    return finite == 0 ? 0 : micros.getValueAtPercentile(100 * (rank - 0.5) / finite) / 1e3;
  }
}
