package dev.braid.net;

import dev.braid.protocol.codec.Format;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;

/** Holds back a connection until it has sent one small frame, its hello. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class HelloGate extends ChannelInboundHandlerAdapter {
  private static final int HELLO_BYTES = 1024;

  /** Each byte counts towards this, even if it is one of a handshake that never ends. */
  private static final int UNWELCOMED_BYTES = 256 << 10;

  /** Before it is answered, a client has only one handshake message to send. */
  private static final int EARLY_BYTES = 32 << 10;

  private final Runnable onHello;
  private final ByteBuf held = Unpooled.buffer(0);

  /** {@code onHello} adds the handler that is then given all that was read. */
  HelloGate(Runnable onHello) {
    this.onHello = onHello;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    held.writeBytes(bytes);
    bytes.release();
    if (held.readableBytes() < Integer.BYTES) {
      return;
    } else if (held.getUnsignedInt(0) > HELLO_BYTES) {
      context.close();
    } else if (held.readableBytes() >= Integer.BYTES + held.getInt(0)) {
      onHello.run();
      context.fireChannelRead(held).pipeline().remove(this);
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
                new Problem(Problem.Code.DENIED, "this node needs TLS: give credentials")),
            Format.FIRST_ROLLING);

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
