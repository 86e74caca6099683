package dev.braid.sim.check;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.braid.protocol.port.Files;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * What a file holds, for a search. It shares no code with the nodes' reader of compressed files.
 */
public final class PlainBytes {
  private static final int FRAME_MAGIC = 0x28B52FFD;

  private PlainBytes() {}

  /** If it has frames of zstd, that is what they hold. Empty if the file cannot be read. */
  public static Optional<byte[]> of(Files files, String file) {
    return files.readAll(file).map(PlainBytes::unpack);
  }

  private static byte[] unpack(byte[] stored) {
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    ByteBuffer in = ByteBuffer.wrap(stored);
    for (int at = 0; at + Integer.BYTES <= stored.length; at++) {
      if (in.getInt(at) == FRAME_MAGIC) {
        try {
          int length = (int) Zstd.findFrameCompressedSize(stored, at);
          plain.writeBytes(Zstd.decompress(Arrays.copyOfRange(stored, at, at + length)));
          at += length - 1;
        } catch (ZstdException damaged) {
          // It holds nothing.
        }
      }
    }
    return plain.size() == 0 ? stored : plain.toByteArray();
  }
}
