package dev.braid.net;

import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;

/**
 * Holds back a connection until it is welcomed. It may send one small frame, its hello. Whatever
 * follows waits, unread, until the broker has answered that and left the connection open.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class HelloGate extends ChannelDuplexHandler {
  private static final int HELLO_BYTES = 1024;

  /** Each byte counts towards this, even if it is one of a handshake that never ends. */
  private static final int UNWELCOMED_BYTES = 256 << 10;

  /** Before it is answered, a client has only one handshake message to send. */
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

  /** It has reached an I/O thread. */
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

  /** Not logged, or any stranger could fill the log. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  /**
   * Asks for TLS at the first byte, so that silence costs no engine, and plain text gets a reply.
   */
  static final class Sniffer extends ChannelInboundHandlerAdapter {
    private static final byte HANDSHAKE_RECORD = 22;
    private static final byte[] GOODBYE =
        Reply.CODEC.encode(
            new Reply.Goodbye(
                new Problem(Problem.Code.DENIED, "this node needs TLS: give credentials")));

    private final SslContext tls;
    private final HandshakeThread handshaker;
    private long seenBytes;

    /** What has come while it waits for its turn to shake hands. Null after that. */
    private ByteBuf early = Unpooled.buffer(0);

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
      } else if (seenBytes > (early == null ? UNWELCOMED_BYTES : EARLY_BYTES)) {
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
