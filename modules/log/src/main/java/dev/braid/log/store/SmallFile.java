package dev.braid.log.store;

import dev.braid.log.Segment;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Function;

/**
 * A file that holds one value, and is replaced whole.
 *
 * <pre>
 * checksum:4  format:1  value
 * </pre>
 */
public final class SmallFile {
  private static final int FORMAT_AT = 4;

  private SmallFile() {}

  /** For a value to which no format has added anything. */
  public static <T> byte[] encode(Codec<T> codec, T value) {
    return encode(codec, value, Format.FIRST_ROLLING);
  }

  public static <T> byte[] encode(Codec<T> codec, T value, int format) {
    ByteWriter out = new ByteWriter().int32(0).int8(format);
    codec.in(format).write(out, value);
    return Checksum.stamp(out.finish());
  }

  /**
   * Empty if the bytes are damaged. With a sound checksum they are not, so if they cannot be
   * decoded to their end, this throws {@link OtherFormatException}.
   */
  public static <T> Optional<T> decode(Codec<T> codec, byte[] bytes) {
    if (bytes.length <= FORMAT_AT || !Checksum.isStamped(bytes, 0, bytes.length)) {
      return Optional.empty();
    }
    int format = formatOf(bytes);
    OtherFormatException.refuseUnknown("a file", format);
    ByteReader in = new ByteReader(bytes);
    in.skip(FORMAT_AT + 1);
    try {
      return Optional.of(codec.in(format).readToEnd(in));
    } catch (MalformedException unknown) {
      throw new OtherFormatException("a file", format, unknown.getMessage());
    }
  }

  /** Of bytes that are not damaged. */
  public static int formatOf(byte[] bytes) {
    return bytes[FORMAT_AT] & 0xFF;
  }

  /** Reads a file, off the loop, and names it in any refusal. Empty if it is missing or damaged. */
  public static <T> Optional<T> read(
      Files files, String file, Function<byte[], Optional<T>> decoder) {
    try {
      return decoder.apply(files.readAll(file).orElse(new byte[0]));
    } catch (OtherFormatException e) {
      throw e.about("the file '" + file + "'");
    }
  }

  /** Whether a file is there, can be read, and has its checksum. It holds a piece at a time. */
  public static boolean isSound(Files files, String file) {
    long size = files.size(file);
    byte[] stamp = new byte[FORMAT_AT];
    if (size <= FORMAT_AT || !files.read(file, 0, stamp, 0, stamp.length)) {
      return false;
    }
    var whole = new Segment.Part(0, file, size, ByteBuffer.wrap(stamp).getInt());
    return whole.hasChecksumFrom(FORMAT_AT, files, file);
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
