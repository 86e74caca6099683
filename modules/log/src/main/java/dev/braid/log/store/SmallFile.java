package dev.braid.log.store;

import dev.braid.log.disk.Files;
import dev.braid.log.disk.Folder;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.MalformedException;
import java.util.Optional;
import java.util.function.Function;

/** A file that holds one value under a checksum, and is replaced whole. */
public final class SmallFile {
  /** Of the whole folder: no segment is read without its checkpoint. */
  private static final int FORMAT = 2;

  private static final int FORMAT_AT = 4;

  private SmallFile() {}

  public static <T> byte[] encode(Codec<T> codec, T value) {
    ByteWriter out = new ByteWriter().int32(0).int8(FORMAT);
    codec.write(out, value);
    return Checksum.stamp(out.finish());
  }

  /** Empty if the bytes are damaged. */
  public static <T> Optional<T> decode(Codec<T> codec, byte[] bytes) {
    try {
      ByteReader in = new ByteReader(bytes);
      in.skip(FORMAT_AT);
      return Checksum.isStamped(bytes, 0, bytes.length) && in.int8() == FORMAT
          ? Optional.of(codec.read(in))
          : Optional.empty();
    } catch (MalformedException damaged) {
      return Optional.empty();
    }
  }

  /**
   * Reads a file, off the loop. Empty if it is missing or damaged. One with a sound checksum is not
   * damaged, so if that cannot be decoded, this throws {@link OtherFormatException}.
   */
  public static <T> Optional<T> read(
      Files files, String file, Function<byte[], Optional<T>> decoder) {
    byte[] bytes = files.readAll(file).orElse(new byte[0]);
    Optional<T> value = decoder.apply(bytes);
    if (value.isEmpty() && bytes.length > FORMAT_AT && Checksum.isStamped(bytes, 0, bytes.length)) {
      throw new OtherFormatException(file, bytes[FORMAT_AT], FORMAT);
    }
    return value;
  }

  /** A crash leaves the old file or the new, and perhaps a draft for {@link #discardDraft}. */
  public static void replace(Folder folder, String file, byte[] bytes) {
    folder.write(file + ".draft", 0, bytes);
    folder.rename(file + ".draft", file);
  }

  public static void discardDraft(Folder folder, String file) {
    folder.delete(file + ".draft");
  }
}
