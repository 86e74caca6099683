package dev.braid.net;

import static java.util.Objects.requireNonNull;

import dev.braid.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a socket's bytes into frames, copying each byte once and holding nothing between frames.
 */
final class FrameReader extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(FrameReader.class);

  /**
   * A frame's array grows as its bytes arrive, so that a length prefix alone takes little memory.
   */
  private static final int FIRST_BYTES = 16 << 10;

  private static final int GROWTH = 8;

  /** Called on the socket's thread. */
  interface Sink {
    /**
     * A frame larger than any request has begun. If it exceeds {@link Limits#FRAME_BYTES}, nothing
     * more is read.
     */
    void onLarge(long bytes);

    void onFrame(byte[] frame);
  }

  private Sink sink;
  private int lengthBytes;
  private long length;
  private byte @Nullable [] frame;
  private int filled;
  private long frames;

  FrameReader(Sink sink) {
    this.sink = sink;
  }

  /** Changes the sink. Call only while the socket is registered with no thread. */
  void redirect(Sink sink) {
    this.sink = sink;
  }

  long frames() {
    return frames;
  }

  /** The memory taken by a frame that has yet to arrive in full. */
  int heldBytes() {
    return frame == null ? 0 : frame.length;
  }

  /** The bytes still to arrive of the current frame. */
  int missingBytes() {
    return (int) (length - filled);
  }

  /**
   * Gives a half-read request all the memory that it will need. False if there is no such frame.
   */
  boolean allocateInFull() {
    if (frame != null && frame.length < length && length <= Limits.REQUEST_BYTES) {
      frame = Arrays.copyOf(frame, (int) length);
    }
    return frame != null;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      while (bytes.isReadable() && (frame != null || readLength(bytes))) {
        readBody(bytes);
      }
    } finally {
      bytes.release();
    }
  }

  private boolean readLength(ByteBuf bytes) {
    if (lengthBytes == Integer.BYTES) {
      return false; // The last length was refused.
    }
    for (; lengthBytes < Integer.BYTES; lengthBytes++) {
      if (!bytes.isReadable()) {
        return false;
      }
      length = length << 8 | bytes.readUnsignedByte();
    }
    if (length > Limits.REQUEST_BYTES) {
      sink.onLarge(length);
    }
    if (length > Limits.FRAME_BYTES) {
      return false;
    }
    frame = new byte[(int) Math.min(length, Math.max(FIRST_BYTES, GROWTH * bytes.readableBytes()))];
    return true;
  }

  private void readBody(ByteBuf bytes) {
    int count = (int) Math.min(bytes.readableBytes(), length - filled);
    if (filled + count > requireNonNull(frame).length) {
      frame = Arrays.copyOf(frame, (int) Math.min(length, (long) GROWTH * (filled + count)));
    }
    bytes.readBytes(frame, filled, count);
    filled += count;
    if (filled == length) {
      byte[] whole = frame;
      frame = null;
      filled = 0;
      length = 0;
      lengthBytes = 0;
      frames++;
      sink.onFrame(whole);
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The connection watches for the close.
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.warn("closing the connection with {}: {}", context.channel().remoteAddress(), cause + "");
    }
    context.close();
  }
}
