package dev.braid.net;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * A socket's bytes in the clear, through its TLS engine if it has one. They pass through the
 * thread's two buffers, so a socket holds memory only for what the kernel would not take, and for
 * half a TLS record.
 *
 * <p>Its loop owns it. But from {@link #beginWrite} to {@link #finishWrite}, the backlog and the
 * making of TLS records belong to whichever thread calls {@link #write}, and the socket stays open.
 */
final class SocketStream {
  private static final int READ_BYTES = 64 << 10;
  private static final int WRITE_BYTES = 128 << 10;

  /** So that a backlog of small replies is not mostly overhead. */
  private static final int LEAST_BACKLOG_BYTES = 4 << 10;

  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);
  private static final IOException CLOSED = new EOFException();

  /** One thread's. Each is free again when a read has been handled, or a write has returned. */
  static final class Buffers {
    /** An engine asks for room for its largest record, however small the next one is. */
    private static final int BYTES = WRITE_BYTES + (40 << 10);

    private final ByteBuffer clear = ByteBuffer.allocateDirect(BYTES);
    private final ByteBuffer encrypted = ByteBuffer.allocateDirect(BYTES);
  }

  private final RawSocket socket;

  /** Null without TLS. Its handshake is over. */
  private final SSLEngine engine;

  private Buffers buffers;

  /** Bytes in the clear that were read and not used, or null. */
  private byte[] unused;

  /** Bytes that the engine has yet to take, or null. */
  private byte[] undecrypted;

  private boolean mayDecryptMore;

  /** What the kernel has yet to take, off the heap and encrypted; or null. */
  private ArrayDeque<ByteBuf> backlog;

  private long backlogBytes;
  private boolean isBroken;
  private boolean isWriting;
  private boolean isClosed;

  /** Why nothing more can be read from the socket, or null. */
  private IOException end;

  SocketStream(RawSocket socket) {
    this(socket, null, NOTHING, NOTHING);
  }

  /** With the bytes that its channel had read already. */
  SocketStream(RawSocket socket, SSLEngine engine, ByteBuffer clear, ByteBuffer encrypted) {
    this.socket = socket;
    this.engine = engine;
    unused = restOf(clear);
    undecrypted = restOf(encrypted);
    mayDecryptMore = undecrypted != null;
  }

  /** On that loop, which owns it from then on. */
  void register(NettyLoop loop, RawSocket.Events events) throws IOException {
    buffers = loop.sockets.buffers;
    socket.register(loop.thread, events);
  }

  /** It stays open, and may be registered with another loop. */
  void unregister() {
    socket.unregister();
  }

  boolean isReadable() {
    return unused != null || (end == null && (mayDecryptMore || socket.isReadable()));
  }

  /** Whether it ends after the bytes that are still unread. */
  boolean isHungUp() {
    return end != null || socket.isHungUp();
  }

  /** Null until all of it has been read. */
  IOException end() {
    return unused == null ? end : null;
  }

  /** The next bytes, which may be none. They are valid until the thread's next read or write. */
  ByteBuffer read() {
    if (unused != null) {
      ByteBuffer bytes = ByteBuffer.wrap(unused);
      unused = null;
      return bytes;
    }
    ByteBuffer clear = buffers.clear.clear();
    try {
      if (!(engine == null
          ? socket.read(clear.limit(READ_BYTES))
          : readAndDecrypt(buffers.encrypted.clear().limit(READ_BYTES), clear))) {
        end = CLOSED;
      }
    } catch (IOException broken) {
      end = broken;
    }
    return clear.flip();
  }

  /** Keeps what is left of a read, for the next. */
  void unread(ByteBuffer bytes) {
    unused = restOf(bytes);
  }

  int unreadBytes() {
    return unused == null ? 0 : unused.length;
  }

  private boolean readAndDecrypt(ByteBuffer encrypted, ByteBuffer clear) throws IOException {
    if (undecrypted != null) {
      encrypted.put(undecrypted);
    }
    boolean isOpen = mayDecryptMore || socket.read(encrypted);
    mayDecryptMore = false;
    encrypted.flip();
    for (boolean moved = true; moved && encrypted.hasRemaining(); ) {
      SSLEngineResult result = engine.unwrap(encrypted, clear);
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        return false;
      }
      moved = result.bytesConsumed() + result.bytesProduced() > 0;
      if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
        moved |= serveEngine();
      }
    }
    undecrypted = restOf(encrypted);
    return isOpen;
  }

  /** Does what the engine itself needs, as to answer a change of keys. False if that is nothing. */
  private boolean serveEngine() throws IOException {
    Runnable task = engine.getDelegatedTask();
    if (task != null) {
      task.run();
      return true;
    } else if (engine.getHandshakeStatus() != HandshakeStatus.NEED_WRAP) {
      return false;
    } else if (isWriting) {
      mayDecryptMore = true; // It asks again in a later turn.
      return false;
    }
    // The start of the buffer may hold a read.
    ByteBuffer record = buffers.encrypted.duplicate().clear().position(READ_BYTES).slice();
    int produced = engine.wrap(NOTHING, record).bytesProduced();
    send(record.flip());
    return produced > 0;
  }

  private static byte[] restOf(ByteBuffer bytes) {
    if (!bytes.hasRemaining()) {
      return null;
    }
    byte[] rest = new byte[bytes.remaining()];
    bytes.get(rest);
    return rest;
  }

  /** Not during a write. */
  long backlogBytes() {
    return backlogBytes;
  }

  boolean isWriting() {
    return isWriting;
  }

  void beginWrite() {
    isWriting = true;
  }

  /** Each frame goes behind its length. What the kernel does not take joins the backlog. */
  void write(List<ByteWriter> frames, Buffers through) throws SSLException {
    through.clear.clear();
    for (ByteWriter frame : frames) {
      through.clear.putInt(frame.size());
      for (ByteSlice part : frame.parts()) {
        put(part, through);
      }
    }
    encryptAndSend(through);
  }

  void finishWrite() {
    isWriting = false;
    if (isClosed) {
      close();
    }
  }

  private void put(ByteSlice part, Buffers through) throws SSLException {
    ByteBuffer clear = through.clear;
    int done = 0;
    do {
      int count = Math.min(part.length() - done, Math.max(0, WRITE_BYTES - clear.position()));
      clear.put(part.bytes(), part.from() + done, count);
      done += count;
      if (clear.position() >= WRITE_BYTES) {
        encryptAndSend(through);
        clear.clear();
      }
    } while (done < part.length());
  }

  private void encryptAndSend(Buffers through) throws SSLException {
    ByteBuffer clear = through.clear.flip();
    if (engine == null) {
      send(clear);
      return;
    }
    ByteBuffer encrypted = through.encrypted.clear();
    while (clear.hasRemaining()) {
      if (engine.wrap(clear, encrypted).bytesProduced() == 0) {
        throw new SSLException("the engine takes no more");
      }
    }
    send(encrypted.flip());
  }

  private void send(ByteBuffer bytes) {
    try {
      if (backlog == null && bytes.hasRemaining() && !isBroken) {
        socket.send(bytes);
      }
    } catch (IOException broken) {
      isBroken = true;
    }
    int count = bytes.remaining();
    if (count == 0 || isBroken) {
      return;
    } else if (backlog == null) {
      backlog = new ArrayDeque<>();
    }
    if (backlog.isEmpty() || backlog.getLast().writerIndex() >= LEAST_BACKLOG_BYTES) {
      backlog.add(ByteBufAllocator.DEFAULT.directBuffer(Math.max(count, LEAST_BACKLOG_BYTES)));
    }
    backlog.getLast().writeBytes(bytes);
    backlogBytes += count;
  }

  /**
   * After a write. Returns whether that finishes a buffer of the backlog.
   *
   * <p>A socket that cannot be written is still read to its end, which may hold a goodbye.
   */
  boolean flush() {
    try {
      if (!isBroken) {
        return backlog != null && sendBacklog();
      }
    } catch (IOException broken) {
      isBroken = true;
    }
    dropBacklog();
    socket.onPolled(true, false, true);
    return false;
  }

  private boolean sendBacklog() throws IOException {
    int before = backlog.size();
    while (!backlog.isEmpty() && socket.isWritable()) {
      ByteBuf first = backlog.getFirst();
      ByteBuffer bytes = first.nioBuffer();
      socket.write(bytes);
      int sent = first.readableBytes() - bytes.remaining();
      backlogBytes -= sent;
      if (!first.skipBytes(sent).isReadable()) {
        backlog.remove().release();
      }
    }
    boolean moved = backlog.size() < before;
    if (backlog.isEmpty()) {
      backlog = null;
    }
    return moved;
  }

  private void dropBacklog() {
    while (backlog != null && !backlog.isEmpty()) {
      backlog.remove().release();
    }
    backlog = null;
    backlogBytes = 0;
  }

  /**
   * Drops its backlog. While another thread has it, it waits, or that could use another socket that
   * has been given the same number.
   */
  void close() {
    isClosed = true;
    if (isWriting) {
      return;
    }
    try {
      if (engine != null && buffers != null && backlog == null) {
        engine.closeOutbound();
        serveEngine();
      }
    } catch (IOException broken) {
      // The other end needs no farewell.
    } finally {
      socket.release();
      dropBacklog();
      ReferenceCountUtil.release(engine);
    }
  }
}
