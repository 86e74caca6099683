package dev.braid.microbench;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import org.openjdk.jmh.annotations.Benchmark;

/** Encodes and decodes the two frames that every message costs. */
public class FramesBenchmark extends Defaults {
  private Request append = append(Ids.of(40, 3), 100_000, record(1, "merchant"));
  private Reply saved = new Reply.Saved(Ids.of(40, 3), 100_000, -123_456_789, 20);

  @Benchmark
  public Request appendFrame() {
    return Request.CODEC.decode(Request.CODEC.encode(append));
  }

  @Benchmark
  public Reply savedFrame() {
    return Reply.CODEC.decode(Reply.CODEC.encode(saved));
  }
}
