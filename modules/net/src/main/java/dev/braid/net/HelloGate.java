package dev.braid.net;

import dev.braid.api.ErrorCode;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/**
 * Limits a connection until it is authenticated. The client may send one small frame, its hello.
 * Later bytes stay unread until the broker has answered the hello and left the connection open.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class HelloGate extends ChannelDuplexHandler {
  private static final int HELLO_BYTES = 1024;

  /** The most that may arrive before the hello is accepted, including the TLS handshake's bytes. */
  private static final int UNAUTHENTICATED_BYTES = 256 << 10;

  /**
   * The most that may arrive before the TLS handshake starts: a client has only its ClientHello to
   * send.
   */
  private static final int EARLY_BYTES = 32 << 10;

  private enum Stage {
    AWAITING_HELLO,
    CHANGING_THREAD,
    ASKING,
    ANSWERED
  }

  private final Runnable onHello;
  private final ByteBuf held = Unpooled.buffer(0);
  private Stage stage = Stage.AWAITING_HELLO;

  HelloGate(Runnable onHello) {
    this.onHello = onHello;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    held.writeBytes(bytes);
    bytes.release();
    if (stage != Stage.AWAITING_HELLO) {
      context.channel().config().setAutoRead(false);
    } else if (held.readableBytes() < Integer.BYTES) {
      return;
    } else if (held.getUnsignedInt(0) > HELLO_BYTES) {
      context.close();
    } else if (held.readableBytes() >= helloEnd()) {
      stage = Stage.CHANGING_THREAD;
      context.channel().config().setAutoRead(false);
      context.executor().execute(onHello);
    }
  }

  private int helloEnd() {
    return Integer.BYTES + held.getInt(0);
  }

  /** Passes the hello on, once the socket has moved to an I/O thread. */
  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    context.fireChannelRegistered();
    if (stage == Stage.CHANGING_THREAD) {
      stage = Stage.ASKING;
      context.pipeline().remove(Sniffer.class);
      context.fireChannelRead(held.readRetainedSlice(helloEnd()));
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    context.write(bytes, promise);
    if (stage == Stage.ASKING) {
      stage = Stage.ANSWERED;
      context.executor().execute(() -> admit(context)); // After the close, if one comes with it.
    }
  }

  private void admit(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      context.channel().config().setAutoRead(true);
      context.fireChannelRead(held);
      context.pipeline().remove(this);
    }
  }

  /** Not logged, or any unauthenticated client could fill the log. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  /**
   * Starts TLS only at the first byte, so that a silent client costs no SSLEngine, and a plaintext
   * client gets an error.
   */
  static final class Sniffer extends ChannelInboundHandlerAdapter {
    private static final byte HANDSHAKE_RECORD = 22;
    private static final byte[] GOODBYE =
        Reply.CODEC.encode(
            new Reply.Goodbye(
                new Problem(ErrorCode.DENIED, "this node needs TLS: give credentials")));

    private final SslContext tls;
    private final HandshakeThread handshaker;
    private long seenBytes;

    /** The bytes received while the handshake is queued. Null once it has started. */
    private @Nullable ByteBuf early = Unpooled.buffer(0);

    Sniffer(SslContext tls, HandshakeThread handshaker) {
      this.tls = tls;
      this.handshaker = handshaker;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      boolean first = seenBytes == 0;
      seenBytes += bytes.readableBytes();
      if (first && bytes.getByte(bytes.readerIndex()) != HANDSHAKE_RECORD) {
        bytes.release();
        context.writeAndFlush(Unpooled.buffer().writeInt(GOODBYE.length).writeBytes(GOODBYE));
        context.close();
      } else if (seenBytes > (early == null ? UNAUTHENTICATED_BYTES : EARLY_BYTES)) {
        bytes.release();
        context.close();
      } else if (early == null) {
        context.fireChannelRead(bytes);
      } else {
        early.writeBytes(bytes);
        bytes.release();
        if (first) {
          handshaker.queue(context.channel(), () -> beginTls(context));
        }
      }
    }

    private void beginTls(ChannelHandlerContext context) {
      ByteBuf opening = early;
      early = null;
      context.pipeline().addAfter(context.name(), null, tls.newHandler(context.alloc()));
      context.fireChannelRead(opening).fireChannelReadComplete();
    }
  }
}
