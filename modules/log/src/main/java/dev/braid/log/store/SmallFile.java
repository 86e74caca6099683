package dev.braid.log.store;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.codec.UnknownFormatException;
import dev.braid.protocol.port.Folder;
import java.util.Optional;

/** A file that holds one value under a checksum, and is replaced whole. */
public final class SmallFile {
  /** The format version of the whole directory, since no segment is read without its checkpoint. */
  private static final int FORMAT = 3;

  private SmallFile() {}

  public static <T> byte[] encode(Codec<T> codec, T value) {
    ByteWriter out = new ByteWriter().int32(0).int8(FORMAT);
    codec.write(out, value);
    return Checksum.stamp(out.finish());
  }

  /**
   * Empty if the bytes are damaged. Throws {@link UnknownFormatException} if they are intact, but
   * of another release.
   */
  public static <T> Optional<T> decode(Codec<T> codec, byte[] bytes) {
    try {
      ByteReader in = new ByteReader(bytes);
      in.skip(4);
      if (!Checksum.isStamped(bytes, 0, bytes.length)) {
        return Optional.empty();
      }
      int layout = in.int8();
      if (layout != FORMAT) {
        throw new UnknownFormatException("the data directory's layout", layout);
      }
      return Optional.of(codec.read(in));
    } catch (UnknownFormatException intact) {
      throw intact;
    } catch (MalformedException damaged) {
      return Optional.empty();
    }
  }

  /** Replaces the file atomically. A crash may leave a temporary file for {@link #discardDraft}. */
  public static void replace(Folder folder, String file, byte[] bytes) {
    folder.write(file + ".draft", 0, bytes);
    folder.rename(file + ".draft", file);
  }

  public static void discardDraft(Folder folder, String file) {
    folder.delete(file + ".draft");
  }
}
