package dev.braid.net;

import static java.util.Objects.requireNonNull;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.IoSide;
import dev.braid.protocol.port.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection as its owner's loop sees it. Its socket is in one of three places:
 *
 * <ul>
 *   <li>nowhere, while it is being dialled or moved, and what is sent waits here;
 *   <li>on an {@link IoThread}, from being accepted until {@link #expedite} marks it as a peer's;
 *   <li>on the loop's own thread.
 * </ul>
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class NettyConnection implements Connection, FrameReader.Sink {
  static final long WRITABLE_BYTES = 4 << 20;
  static final long QUEUED_BYTES = 64 << 20;

  /** How long a close waits for the other end to take what is queued. */
  private static final long LINGER_SECONDS = 2;

  private static final AtomicLongFieldUpdater<NettyConnection> WRITTEN_BYTES =
      AtomicLongFieldUpdater.newUpdater(NettyConnection.class, "writtenBytes");

  private final NettyLoop loop;
  private final Listener listener;

  private Optional<String> certifiedName = Optional.empty();
  private @Nullable Channel socket;
  private DirectWriter.@Nullable Target directTarget;
  private @Nullable IoThread ioThread;

  /** Null until the principal is known, and if the other end is a node. */
  private PrincipalQueues.@Nullable Queue queue;

  /** Null unless the socket is on an I/O thread. */
  private @Nullable PrincipalSockets principal;

  /** Null unless an outbound TLS handshake is pending. */
  private @Nullable CompletableFuture<Boolean> handshake;

  /** Null if there is nothing to send. */
  private @Nullable WriteBatch unsent;

  private long sentBytes;
  private volatile long writtenBytes;
  private boolean expedited;
  private boolean listenerAware;
  private volatile boolean discardsInput;
  private boolean closing;
  private boolean closed;

  private NettyConnection(NettyLoop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  static NettyConnection dialling(NettyLoop loop, Listener listener) {
    NettyConnection connection = new NettyConnection(loop, listener);
    connection.expedited = true;
    connection.listenerAware = true;
    return connection;
  }

  static NettyConnection accepted(
      NettyLoop loop,
      Listener listener,
      Channel socket,
      IoThread ioThread,
      PrincipalSockets anonymous) {
    NettyConnection connection = new NettyConnection(loop, listener);
    connection.certifiedName = Tls.peerName(socket);
    connection.socket = socket;
    connection.directTarget = DirectWriter.to(socket);
    connection.ioThread = ioThread;
    connection.principal = anonymous;
    return connection;
  }

  /** A second writer for its socket, to be used on the socket's own thread. */
  NettyConnection alsoWrittenOn(NettyLoop socketsLoop) {
    NettyConnection writer = new NettyConnection(socketsLoop, listener);
    writer.socket = socket;
    writer.directTarget = directTarget;
    writer.principal = requireNonNull(principal).forIoThread();
    return writer;
  }

  @Override
  public Optional<IoSide> ioSide() {
    return ioThread == null ? Optional.empty() : ioThread.sideOf(requireNonNull(socket), this);
  }

  @Override
  public void send(byte[] frame) {
    if (closing) {
      return;
    }
    if (queuedBytes() > QUEUED_BYTES) {
      close();
      return;
    }
    unsent().add(frame);
    sentBytes += Integer.BYTES + frame.length;
  }

  @Override
  public boolean isWritable() {
    return !closing
        && queuedBytes() < WRITABLE_BYTES
        && (principal == null || principal.mayWrite());
  }

  @Override
  public void chargeTo(MemoryAccount account) {
    if (ioThread != null) {
      queue = ioThread.queueOf(account);
      principal = ioThread.chargeTo(account, requireNonNull(socket));
    }
  }

  @Override
  public void expedite() {
    if (!expedited && !closing) {
      expedited = true;
      requireNonNull(ioThread).release(requireNonNull(socket));
      ioThread = null;
      principal = null;
      socket = null;
    }
  }

  @Override
  public Optional<String> certifiedName() {
    return certifiedName;
  }

  @Override
  public void close() {
    if (!closing) {
      closing = true;
      discardsInput = true;
      unsent().last = true;
      abandonHandshake();
    }
  }

  /**
   * Completes with true once connected, or false if closed first: a closed connection skips its
   * handshake.
   */
  CompletableFuture<Boolean> awaitHandshake() {
    CompletableFuture<Boolean> completed = new CompletableFuture<>();
    handshake = completed;
    if (closing) {
      abandonHandshake();
    }
    return completed;
  }

  private void abandonHandshake() {
    if (handshake != null) {
      endHandshake(false);
      loop.atEndOfTurn(this::onClosed);
    }
  }

  private void endHandshake(boolean completed) {
    if (handshake != null) {
      handshake.complete(completed);
      handshake = null;
    }
  }

  /** The socket is now connected, and on the loop's own thread. */
  void attach(Channel socket) {
    endHandshake(true);
    this.socket = socket;
    directTarget = DirectWriter.to(socket);
    socket.closeFuture().addListener(ended -> loop.execute(this::onClosed));
    socket.flush();
    if (unsent != null) {
      loop.atEndOfTurn(unsent);
    }
  }

  @Override
  public void onFrame(byte[] frame) {
    if (!discardsInput) {
      listenerAware = true;
      loop.run(new InboundFrame(this, frame));
    }
  }

  /** The frames that came before the close are handled first, if there is memory for that. */
  void onSocketClosed() {
    if (queue == null) {
      onClosed();
    } else {
      queue.addClose(this::onClosed);
    }
  }

  @Override
  public void onLarge(long bytes) {
    if (!discardsInput && (!expedited || bytes > Limits.FRAME_BYTES)) {
      discardsInput = true;
      listenerAware = true;
      loop.run(() -> listener.onOversized(this, bytes));
    }
  }

  void onClosed() {
    if (closed) {
      return;
    }
    closed = true;
    closing = true;
    discardsInput = true;
    if (unsent != null) {
      unsent.drop();
    }
    unsent = null;
    endHandshake(false);
    if (listenerAware) {
      listener.onClosed(this);
    }
  }

  /** From any thread. Whether further frames would be discarded. */
  boolean discardsInput() {
    return discardsInput;
  }

  private long queuedBytes() {
    return sentBytes - writtenBytes;
  }

  private WriteBatch unsent() {
    if (unsent == null) {
      unsent = new WriteBatch(sentBytes);
      loop.atEndOfTurn(unsent);
    }
    return unsent;
  }

  private record InboundFrame(NettyConnection connection, byte[] frame) implements Runnable {
    @Override
    public void run() {
      connection.listener.onFrame(connection, frame);
    }
  }

  /**
   * A frame from an I/O thread. It runs twice: to join its principal's queue, and then to be
   * handled.
   */
  final class Received implements PrincipalQueues.Event {
    private final byte[] frame;
    private final PrincipalSockets chargedTo;
    private boolean queued;

    Received(byte[] frame, PrincipalSockets chargedTo) {
      this.frame = frame;
      this.chargedTo = chargedTo;
    }

    @Override
    public void run() {
      if (queue != null && !queued) {
        queued = true;
        queue.add(this);
        return;
      }
      chargedTo.onHandled(bytes());
      if (!discardsInput) {
        listenerAware = true;
        listener.onFrame(NettyConnection.this, frame);
      }
    }

    @Override
    public int bytes() {
      return IoThread.EVENT_BYTES + frame.length;
    }
  }

  /** The frames sent in one event-loop iteration, which are written with one system call. */
  private final class WriteBatch implements Runnable, Consumer<DirectWriter> {
    private final long bytesBefore;
    private final List<byte[]> frames = new ArrayList<>(2);
    private @Nullable PrincipalSockets chargedTo = principal;
    private int size;
    private boolean last;

    @SuppressWarnings("NullAway.Init") // run() sets it before any write.
    private Channel channel;

    private DirectWriter.@Nullable Target target;

    WriteBatch(long bytesBefore) {
      this.bytesBefore = bytesBefore;
    }

    void add(byte[] frame) {
      frames.add(frame);
      size += Integer.BYTES + frame.length;
      if (chargedTo != null) {
        chargedTo.onPosted(Integer.BYTES + frame.length);
      }
    }

    /**
     * Releases the memory charge for frames that will not pass through that I/O thread after all.
     */
    void drop() {
      if (chargedTo != null) {
        chargedTo.onPosted(-size);
        chargedTo = null;
      }
    }

    /**
     * Runs at the end of the loop's iteration. With no socket, the frames wait for {@link #attach}.
     */
    @Override
    public void run() {
      if (unsent != this || socket == null) {
        return;
      }
      unsent = null;
      channel = socket;
      target = directTarget;
      if (ioThread == null) {
        if (principal == null) {
          drop();
        }
        accept(loop.directWriter);
      } else {
        ioThread.post(this);
      }
    }

    /** Writes the frames, on the socket's thread. */
    @Override
    public void accept(DirectWriter directWriter) {
      // The first write goes through the pipeline, since a HelloGate waits to see it.
      boolean mayBeDirect =
          target != null
              && size > 0
              && bytesBefore > 0
              && target.writesInPipeline == 0
              && writtenBytes == bytesBefore;
      int taken = 0;
      try {
        taken = mayBeDirect ? directWriter.write(requireNonNull(target), frames, size) : 0;
        WRITTEN_BYTES.addAndGet(NettyConnection.this, taken);
        if (taken < size) {
          writeThroughPipeline(taken);
        }
      } catch (OutOfMemoryError noBuffer) {
        channel
            .pipeline()
            .fireExceptionCaught(noBuffer); // Closes, so no later frame follows the gap.
        taken = size;
        return;
      } finally {
        if (chargedTo != null) {
          chargedTo.onTaken(size, taken);
        }
      }
      if (last) {
        closeWhenSent();
      }
    }

    private void closeWhenSent() {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(done -> channel.close());
      channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }

    private void writeThroughPipeline(int from) {
      ByteBuf bytes = channel.alloc().directBuffer(size);
      for (byte[] frame : frames) {
        bytes.writeInt(frame.length).writeBytes(frame);
      }
      frames.clear();
      countInPipeline(1);
      channel.writeAndFlush(bytes.skipBytes(from)).addListener(done -> onWritten(size - from));
    }

    private void onWritten(int bytes) {
      countInPipeline(-1);
      WRITTEN_BYTES.addAndGet(NettyConnection.this, bytes);
      if (chargedTo != null) {
        chargedTo.onWrittenLater(bytes);
      }
    }

    private void countInPipeline(int writes) {
      if (target != null) {
        target.writesInPipeline += writes;
      }
    }
  }

  @Override
  public String toString() {
    return socket == null ? "a connection under way" : String.valueOf(socket.remoteAddress());
  }
}
