package dev.braid.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.MalformedException;

/** What the targets share. */
public final class Decoders {
  /** How long a target runs when it is fuzzed, and not just replayed. */
  public static final String DURATION = "20s";

  private Decoders() {}

  /** Bytes are either refused as malformed, or decode to something that can be passed on intact. */
  public static <T> void refusesOrRoundTrips(Codec<T> codec, byte[] bytes) {
    T value;
    try {
      value = codec.decode(bytes);
    } catch (MalformedException refused) {
      return;
    }
    byte[] again = codec.encode(value);
    assertThat(codec.encode(codec.decode(again))).isEqualTo(again);
  }
}
