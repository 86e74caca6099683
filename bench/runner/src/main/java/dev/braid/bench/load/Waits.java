package dev.braid.bench.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * An immutable distribution of waits, to 6%. Machines' distributions add up, where their
 * percentiles would not, and an earlier one can be subtracted from a later one.
 */
public final class Waits {
  static final Waits NONE = new Waits(new Histogram(1));

  private final Histogram micros;

  /** Records waits from any thread. */
  static final class Meter {
    private final Recorder recorder = new Recorder(1);
    private Waits total = NONE;

    void record(long nanos) {
      recorder.recordValue(Math.max(0, nanos) / 1_000);
    }

    synchronized Waits total() {
      total = total.plus(new Waits(recorder.getIntervalHistogram()));
      return total;
    }
  }

  private Waits(Histogram micros) {
    this.micros = micros;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Waits decode(byte[] bytes) {
    return new Waits(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0));
  }

  @JsonValue
  byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoByteBuffer(bytes);
    return Arrays.copyOf(bytes.array(), length);
  }

  Waits plus(Waits other) {
    Histogram sum = new Histogram(1);
    sum.add(micros);
    sum.add(other.micros);
    return new Waits(sum);
  }

  public Waits since(Waits earlier) {
    Histogram rest = plus(NONE).micros;
    rest.subtract(earlier.micros);
    return new Waits(rest);
  }

  public double p99Millis() {
    return micros.getValueAtPercentile(99) / 1e3;
  }

  public double longestMillis() {
    return micros.getMaxValue() / 1e3;
  }
}
