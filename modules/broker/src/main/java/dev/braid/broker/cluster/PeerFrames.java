package dev.braid.broker.cluster;

import dev.braid.log.LogMessage;
import dev.braid.protocol.codec.ByteWriter;

/** Encodes messages for {@link dev.braid.protocol.port.Connection#sendInPlace}. */
final class PeerFrames {
  private PeerFrames() {}

  /** Only entries and chunks of files, which never change, stay where they are. */
  static ByteWriter of(PeerMessage message, int format) {
    ByteWriter frame = PeerMessage.CODEC.written(message, format);
    boolean stays =
        message instanceof PeerMessage.OfLog it
            && (it.message() instanceof LogMessage.Append
                || it.message() instanceof LogMessage.Chunk);
    return stays ? frame : ByteWriter.holding(frame.finish());
  }
}
