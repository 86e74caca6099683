package dev.braid.archive.format;

import com.github.luben.zstd.Zstd;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import java.util.Arrays;

/** The stored form of a value: a checksum, its {@link Format}, and its compressed bytes. */
public final class Packed<T> {
  private static final int HEAD_BYTES = Integer.BYTES + 1;
  private static final int FASTEST = 1;

  /** Not the release's newest, or one upgraded copier would lock out every older reader. */
  private static final int WRITTEN = Format.FIRST_ROLLING;

  private final Codec<T> codec;

  Packed(Class<T> type) {
    this.codec = Codec.of(type);
  }

  public byte[] pack(T value) {
    int format = codec.oldestFormatFor(value, WRITTEN);
    return packBytes(codec.in(format).encode(value), format);
  }

  /** The name is for the error, if the bytes are damaged or a later release's. */
  public T unpack(byte[] packed, String name) {
    byte[] bytes = unpackBytes(packed, name);
    try {
      return codec.in(packed[Integer.BYTES]).decode(bytes);
    } catch (MalformedException e) {
      throw new ArchiveException(name + " is not what its name says: " + e.getMessage());
    }
  }

  static byte[] packBytes(byte[] bytes) {
    return packBytes(bytes, WRITTEN);
  }

  private static byte[] packBytes(byte[] bytes, int format) {
    byte[] compressed = Zstd.compress(bytes, FASTEST);
    ByteWriter out = new ByteWriter(HEAD_BYTES + compressed.length).int32(0).int8(format);
    return Checksum.stamp(out.raw(compressed, 0, compressed.length).finish());
  }

  static byte[] unpackBytes(byte[] packed, String name) {
    if (!isIntact(packed)) {
      throw new ArchiveException(name + " is damaged");
    } else if (!Format.isKnown(packed[Integer.BYTES])) {
      throw new ArchiveException(
          name + " is in format " + packed[Integer.BYTES] + ", which needs a later release");
    }
    return Zstd.decompress(Arrays.copyOfRange(packed, HEAD_BYTES, packed.length));
  }

  public static boolean isIntact(byte[] packed) {
    return packed.length > HEAD_BYTES && Checksum.isStamped(packed, 0, packed.length);
  }
}
