package dev.braid.broker.node;

import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;

/**
 * The bytes of the saved metadata: a {@link SmallFile} behind a fixed preamble that stops earlier
 * releases. Every release reads this file first, before it changes anything else.
 *
 * <p>c79de7e takes an unknown format for damage, and would go on to delete the logs. To it the
 * preamble is a sound, empty directory of node -1, so it stops. 5e4459dc reads one byte further,
 * cannot decode that, and stops too.
 */
public final class MetadataFile {
  private static final byte[] PREAMBLE = HexFormat.of().parseHex("0201" + "00".repeat(20) + "01");

  /** Where the small file starts, after a checksum of all and the preamble. */
  public static final int BODY_AT = Integer.BYTES + PREAMBLE.length;

  /** A value, and the format of its file. */
  public record Found<T>(T value, int format) {}

  private MetadataFile() {}

  public static <T> byte[] encode(Codec<T> codec, T value, int format) {
    byte[] body = SmallFile.encode(codec, value, format);
    ByteWriter out = new ByteWriter(BODY_AT + body.length).int32(0);
    return Checksum.stamp(out.raw(PREAMBLE, 0, PREAMBLE.length).raw(body, 0, body.length).finish());
  }

  /** As {@link SmallFile#decode}. Format 2 has no preamble. */
  public static <T> Optional<Found<T>> decode(Codec<T> codec, byte[] bytes) {
    boolean hasPreamble =
        bytes.length > BODY_AT
            && Arrays.equals(bytes, Integer.BYTES, BODY_AT, PREAMBLE, 0, PREAMBLE.length)
            && Checksum.isStamped(bytes, 0, bytes.length);
    byte[] body = hasPreamble ? Arrays.copyOfRange(bytes, BODY_AT, bytes.length) : bytes;
    return SmallFile.decode(codec, body).map(value -> new Found<>(value, SmallFile.formatOf(body)));
  }
}
