package dev.braid.microbench;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Request;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The settings that the benchmarks share. Each reports nanoseconds for one message. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(value = 2, jvmArgsAppend = "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED")
@Warmup(iterations = 4, time = 1)
@Measurement(iterations = 5, time = 1)
public abstract class Defaults {
  static final int TOPIC = 1;

  static byte[] record(long producer, String key) {
    return Records.encode(new MessageId(producer, 1), Message.of(key, "order-1", new byte[256]));
  }

  static Request.Append append(long lane, long sequence, byte[] record) {
    return new Request.Append(TOPIC, lane, sequence, sequence, 0, 1, 0, false, record);
  }
}
