package dev.braid.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;

/**
 * Takes a socket and its TLS engine from the channel that has connected it and shaken hands, with
 * whatever that has read meanwhile.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class Takeover extends ChannelInboundHandlerAdapter {
  private final Channel channel;
  private final Consumer<SocketStream> taken;
  private ByteBuf read = Unpooled.buffer(0);

  private Takeover(Channel channel, Consumer<SocketStream> taken) {
    this.channel = channel;
    this.taken = taken;
  }

  /** Calls back on the channel's thread, unless the channel closes first. */
  static void start(Channel channel, Consumer<SocketStream> taken) {
    Takeover takeover = new Takeover(channel, taken);
    channel.config().setAutoRead(false);
    channel.pipeline().addLast(takeover);
    channel.eventLoop().execute(takeover::flush); // The caller may be within the handshake.
  }

  /** The last of a handshake must leave before the first frame. */
  private void flush() {
    if (channel.isActive()) {
      channel
          .pipeline()
          .firstContext()
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(sent -> channel.deregister().addListener(left -> take()));
    }
  }

  private void take() {
    if (!channel.isActive()) {
      return;
    }
    ByteBuf clear = read;
    read = Unpooled.buffer(0);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    SSLEngine engine = null;
    if (tls != null) {
      engine = ReferenceCountUtil.retain(tls.engine());
      channel.pipeline().remove(tls); // It passes on what it has not decrypted.
    }
    taken.accept(
        new SocketStream(RawSocket.of(channel), engine, clear.nioBuffer(), read.nioBuffer()));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    read.writeBytes(bytes);
    bytes.release();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
