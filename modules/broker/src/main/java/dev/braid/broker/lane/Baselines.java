package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Codec;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * For each topic that has become large beside the free space, the size in this log from which its
 * growth is measured. It is committed, or each new leader would let the topic grow afresh.
 */
public final class Baselines {
  private static final Codec<Image> IMAGE = Codec.of(Image.class);

  private record Image(List<Command.Baseline> all) {}

  private final Map<Integer, Command.Baseline> byTopic = new TreeMap<>();

  /** From the end of a checkpoint, where earlier versions wrote nothing. */
  Baselines(ByteReader in, int format) {
    if (in.remaining() > 0) {
      IMAGE.in(format).read(in).all.forEach(this::apply);
    }
  }

  void write(ByteWriter out, int format) {
    IMAGE.in(format).write(out, new Image(List.copyOf(byTopic.values())));
  }

  void apply(Command.Baseline baseline) {
    if (baseline.bytes() == Command.Baseline.NONE) {
      byTopic.remove(baseline.topic());
    } else {
      byTopic.merge(baseline.topic(), baseline, (old, it) -> it.bytes() < old.bytes() ? it : old);
    }
  }

  void forget(IntPredicate isDeleted) {
    byTopic.keySet().removeIf(isDeleted::test);
  }

  public OptionalLong of(int topic) {
    Command.Baseline baseline = byTopic.get(topic);
    return baseline == null ? OptionalLong.empty() : OptionalLong.of(baseline.bytes());
  }
}
