package dev.braid.gateway.kafka;

import static java.util.Objects.requireNonNull;

import dev.braid.gateway.Caller;
import dev.braid.net.ConnectionSlots;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket. It cuts requests from the stream, charges each to the principal before
 * allocating it, and writes responses in the order of their requests. When the principal has no
 * room it stops reading, so that TCP applies backpressure.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class KafkaConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaConnection.class);

  /** Twice what Kafka's clients send by default. */
  static final int MAX_REQUEST_BYTES = 2 << 20;

  private static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 4 << 10;
  private static final int MAX_UNANSWERED_REQUESTS = 64;

  /** The socket's buffers, with TLS, and what is read ahead of a request that must wait. */
  private static final int CONNECTION_BYTES = 32 << 10;

  private static final long MEMORY_POLL_NANOS = 10 * Clock.MILLISECOND;
  private static final long CHECK_NANOS = Clock.SECOND;

  /** How long a request may take to arrive and to find room, or a response to be taken. */
  private static final long STALL_NANOS = 30 * Clock.SECOND;

  /** As Kafka's {@code connections.max.idle.ms}. */
  private static final long IDLE_NANOS = 600 * Clock.SECOND;

  /** The place of one request in the order of responses. */
  final class Response {
    private @Nullable ByteBuffer bytes;
    private long heldBytes;

    /** Charges the principal until the response has been written. */
    void hold(long more) {
      heldBytes += more;
      charge(more);
    }

    /** If it is empty, nothing is written. */
    void complete(ByteBuffer encoded) {
      bytes = encoded;
      hold(encoded.remaining());
      loop.execute(KafkaConnection.this::advance);
    }
  }

  private final Channel socket;
  private final PortThread thread;
  private final Loop loop;
  private final ConnectionSlots unauthenticated;
  private final Session session;
  private final Queue<ByteBuf> unread = new ArrayDeque<>();
  private final Queue<Response> responses = new ArrayDeque<>();
  private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);

  /** Null until the next request's length is known and charged. */
  private @Nullable ByteBuffer frame;

  /** Both are null until it has authenticated. */
  private @Nullable Caller caller;

  private @Nullable MemoryAccount memory;
  private long chargedBytes;
  private long lastRequestAt;
  private int stalledChecks;
  private boolean pollingMemory;
  private boolean closed;

  KafkaConnection(Channel socket, PortThread thread, ConnectionSlots unauthenticated) {
    this.socket = socket;
    this.thread = thread;
    this.loop = thread.host.loop();
    this.unauthenticated = unauthenticated;
    this.session = new Session(this, thread);
    this.lastRequestAt = loop.nanos();
  }

  boolean hasAuthenticated() {
    return caller != null;
  }

  /** Only once it has authenticated. */
  Caller caller() {
    return requireNonNull(caller);
  }

  /**
   * By the token, or if that is empty by the certificate. False if neither names a principal. If
   * that principal has no room for another connection, this one is closed.
   */
  boolean authenticate(String token) {
    SslHandler tls = socket.pipeline().get(SslHandler.class);
    Optional<Caller> found =
        thread.authenticate(tls == null ? null : tls.engine().getSession(), token);
    if (found.isEmpty()) {
      return false;
    }
    MemoryAccount account = thread.tenantOf(found.get()).memory();
    // Idle connections must leave room for a request.
    if (!account.hasRoomFor(CONNECTION_BYTES + MAX_REQUEST_BYTES)) {
      close("its principal has no memory left");
      return false;
    }
    caller = found.get();
    memory = account;
    responses.forEach(response -> response.heldBytes = 0);
    charge(CONNECTION_BYTES);
    unauthenticated.release(socket);
    loop.schedule(CHECK_NANOS, this::check);
    return true;
  }

  /** Until the connection closes, or if negative, releases. A stranger is bounded by its slot. */
  void charge(long bytes) {
    if (memory != null && !closed) {
      chargedBytes += bytes;
      memory.charge(bytes);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closed) {
      ((ByteBuf) message).release();
    } else {
      unread.add((ByteBuf) message);
      advance();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    loop.execute(this::advance);
  }

  /** With {@code acks=0} a client hangs up without waiting, and Kafka stores what it sent. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    long unreadBytes = unread.stream().mapToLong(ByteBuf::capacity).sum();
    if (!closed && session.sendsWithoutAcks() && requireNonNull(memory).hasRoomFor(unreadBytes)) {
      charge(unreadBytes);
      advance();
    } else {
      close("it hung up");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.error("a Kafka connection failed", cause);
    }
    close(cause.toString());
  }

  /** Writes what is ready, and takes requests for as long as there is room. */
  void advance() {
    writeResponses();
    boolean wantsBytes = false;
    while (!closed && !wantsBytes && mayTakeRequest()) {
      wantsBytes = !fill(frame == null ? length : frame);
      if (!wantsBytes && !(frame == null ? admit() : dispatch(frame))) {
        break;
      }
    }
    if (!socket.isActive() && wantsBytes && responses.isEmpty()) {
      close("it hung up");
    } else if (!closed && socket.isActive()) {
      socket.config().setAutoRead(unread.isEmpty());
    }
  }

  private boolean mayTakeRequest() {
    return responses.size() < MAX_UNANSWERED_REQUESTS
        && (socket.isWritable() || !socket.isActive())
        && !session.isLookingUpTopics();
  }

  /** Whether it is full. */
  private boolean fill(ByteBuffer target) {
    while (target.hasRemaining() && !unread.isEmpty()) {
      ByteBuf source = unread.element();
      int bytes = Math.min(source.readableBytes(), target.remaining());
      source.readBytes(target.array(), target.arrayOffset() + target.position(), bytes);
      target.position(target.position() + bytes);
      if (!source.isReadable()) {
        unread.remove().release();
      }
    }
    return !target.hasRemaining();
  }

  private boolean admit() {
    int bytes = length.getInt(0);
    if (bytes < 0 || bytes > MAX_REQUEST_BYTES) {
      close("its request has " + bytes + " bytes, and the limit is " + MAX_REQUEST_BYTES);
    } else if (caller == null && bytes > MAX_UNAUTHENTICATED_REQUEST_BYTES && !authenticate("")) {
      close("it has not authenticated");
    } else if (hasRoomFor(bytes)) {
      charge(bytes);
      frame = ByteBuffer.allocate(bytes);
    }
    return frame != null;
  }

  /** Decoding can take a principal past its limit by one request, and then the next waits. */
  private boolean dispatch(ByteBuffer whole) {
    if (!hasRoomFor(-whole.capacity())) {
      return false;
    }
    charge(-whole.capacity());
    Optional<KafkaRequest> request = KafkaRequest.parse(whole.flip());
    frame = null;
    length.clear();
    lastRequestAt = loop.nanos();
    stalledChecks = 0;
    if (request.isEmpty()) {
      close("its request is malformed, or is not a producer's");
    } else {
      Response response = new Response();
      responses.add(response);
      session.handle(request.get(), response);
    }
    return true;
  }

  private boolean hasRoomFor(long bytes) {
    boolean hasRoom = memory == null || memory.hasRoomFor(bytes);
    if (!hasRoom && !pollingMemory) {
      pollingMemory = true;
      loop.schedule(
          MEMORY_POLL_NANOS,
          () -> {
            pollingMemory = false;
            advance();
          });
    }
    return hasRoom;
  }

  private void writeResponses() {
    while (!responses.isEmpty() && responses.element().bytes != null) {
      Response response = responses.remove();
      ByteBuffer bytes = requireNonNull(response.bytes);
      if (bytes.hasRemaining()) {
        long heldBytes = response.heldBytes;
        boolean wasCharged = memory != null;
        socket.write(Unpooled.copyInt(bytes.remaining()));
        socket
            .writeAndFlush(Unpooled.wrappedBuffer(bytes))
            .addListener(_ -> charge(wasCharged ? -heldBytes : 0));
      } else {
        charge(-response.heldBytes);
      }
    }
  }

  private void check() {
    boolean waiting = length.position() > 0 || (socket.isActive() && !socket.isWritable());
    stalledChecks = waiting ? stalledChecks + 1 : 0;
    if (closed) {
      return;
    } else if (!caller().isAuthenticated()) {
      close("its credentials were revoked");
    } else if (stalledChecks * CHECK_NANOS > STALL_NANOS) {
      close("it has stalled");
    } else if (loop.nanos() - lastRequestAt > IDLE_NANOS) {
      close("it is idle");
    } else {
      loop.schedule(CHECK_NANOS, this::check);
    }
  }

  /** Leaves time for the client to read an error. Closing at once could reset the connection. */
  void closeSoon(String reason) {
    loop.schedule(Clock.SECOND, () -> close(reason));
  }

  /** The client will send again whatever is unanswered. */
  void close(String reason) {
    if (!closed) {
      LOG.debug("closing the Kafka connection from {}: {}", socket.remoteAddress(), reason);
      charge(-chargedBytes);
      closed = true;
      frame = null;
      session.close();
      responses.clear();
      unread.forEach(ByteBuf::release);
      unread.clear();
      socket.close();
    }
  }
}
