package dev.braid.gateway.kafka;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Cuts requests from a connection's bytes. Nothing is allocated for one until it is {@linkplain
 * #admit admitted}. Of one that is too large it keeps only the start, so that it can be answered.
 */
final class RequestReader {
  /** Twice what Kafka's clients send by default. */
  static final int MAX_BYTES = 2 << 20;

  /** As Kafka's {@code socket.request.max.bytes}. Anything longer is another protocol. */
  private static final int MAX_SKIPPED_BYTES = 100 << 20;

  private static final int START_BYTES = 4 << 10;

  enum State {
    NEEDS_BYTES,
    NEEDS_ADMISSION,
    HAS_REQUEST,
    NOT_KAFKA
  }

  private final Queue<ByteBuf> unread = new ArrayDeque<>();
  private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);

  /** Null until the next request is admitted. */
  private ByteBuffer frame;

  private int bytesToSkip;

  void add(ByteBuf bytes) {
    unread.add(bytes);
  }

  /** Reads as far as it can. */
  State read() {
    if (frame != null) {
      return fill(frame) ? State.HAS_REQUEST : State.NEEDS_BYTES;
    } else if (!fill(length)) {
      return State.NEEDS_BYTES;
    }
    return declaredBytes() < 0 || declaredBytes() > MAX_SKIPPED_BYTES
        ? State.NOT_KAFKA
        : State.NEEDS_ADMISSION;
  }

  private boolean fill(ByteBuffer target) {
    while ((target.hasRemaining() || bytesToSkip > 0) && !unread.isEmpty()) {
      ByteBuf source = unread.element();
      int kept = Math.min(source.readableBytes(), target.remaining());
      source.readBytes(target.array(), target.arrayOffset() + target.position(), kept);
      target.position(target.position() + kept);
      int skipped = Math.min(source.readableBytes(), bytesToSkip);
      bytesToSkip -= skipped;
      if (!source.skipBytes(skipped).isReadable()) {
        unread.remove().release();
      }
    }
    return !target.hasRemaining() && bytesToSkip == 0;
  }

  int declaredBytes() {
    return length.getInt(0);
  }

  boolean keepsAll() {
    return declaredBytes() <= MAX_BYTES;
  }

  int keptBytes() {
    return keepsAll() ? declaredBytes() : START_BYTES;
  }

  void admit() {
    frame = ByteBuffer.allocate(keptBytes());
    bytesToSkip = declaredBytes() - keptBytes();
  }

  /** The same one until {@link #next}. */
  ByteBuffer request() {
    return frame.duplicate().flip();
  }

  void next() {
    frame = null;
    length.clear();
  }

  boolean isAdmitted() {
    return frame != null;
  }

  boolean isInRequest() {
    return length.position() > 0;
  }

  boolean hasUnread() {
    return !unread.isEmpty();
  }

  long unreadBytes() {
    return unread.stream().mapToLong(ByteBuf::capacity).sum();
  }

  void close() {
    frame = null;
    unread.forEach(ByteBuf::release);
    unread.clear();
  }
}
