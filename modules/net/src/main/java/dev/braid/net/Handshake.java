package dev.braid.net;

import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/**
 * The dialling end of TLS. Nothing is sent, least of all a token, until the other end has proved to
 * be a node. If it does not, the connection's listener is told why, as if the node had said
 * goodbye. It runs on the {@link Dialer}'s thread, until it hands the socket to the loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The dialler watches for the close.
final class Handshake extends ChannelInboundHandlerAdapter {
  private final Tls tls;
  private final Address address;
  private final NettyLoop loop;
  private final NettyConnection connection;
  private final Consumer<String> onFailure;
  private boolean trusted;
  private boolean handedOver;
  private boolean failed;

  Handshake(
      Tls tls,
      Address address,
      NettyLoop loop,
      NettyConnection connection,
      Consumer<String> onFailure) {
    this.tls = tls;
    this.onFailure = onFailure;
    this.address = address;
    this.loop = loop;
    this.connection = connection;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent ended)) {
      return;
    } else if (!ended.isSuccess()) {
      exceptionCaught(context, ended.cause());
    } else if (tls.peerName(context.channel()).filter(Identities::isNode).isPresent()) {
      trusted = true;
      SocketAddress to = context.channel().remoteAddress();
      Takeover.start(context.channel(), stream -> handOver(stream, to));
    } else {
      fail("its certificate is not a node's");
      context.close();
    }
  }

  /** From then on only the loop may close the socket, whose number the kernel would reuse. */
  boolean hasHandedOver() {
    return handedOver;
  }

  private void handOver(SocketStream stream, SocketAddress to) {
    handedOver = true;
    try {
      loop.thread.execute(
          () -> {
            if (!loop.thread.isShuttingDown() && connection.dial.endHandshake(true)) {
              connection.attach(stream, to, this::explain);
            } else {
              stream.close();
            }
          });
    } catch (RejectedExecutionException stopped) {
      stream.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (trusted) {
      context.fireChannelRead(bytes);
    } else {
      ReferenceCountUtil.release(bytes);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    explain(thrown instanceof IOException ? thrown : thrown.getCause());
    context.close();
  }

  /** In TLS 1.3, word that our own certificate was refused comes after the handshake. */
  private void explain(Throwable cause) {
    if (cause instanceof NotSslRecordException) {
      fail("it does not use TLS");
    } else if (cause instanceof SSLException) {
      String why = cause.getCause() == null ? "" : ": " + cause.getCause().getMessage();
      fail(cause.getMessage() + why);
    }
  }

  /** Worth trying again, since one node's bad certificate says nothing of the others'. */
  private void fail(String why) {
    if (!failed) {
      failed = true;
      onFailure.accept("TLS failed: " + why);
      String message = "TLS with " + address + " failed: " + why;
      byte[] goodbye =
          Reply.CODEC.encode(
              new Reply.Goodbye(new Problem(Problem.Code.UNAVAILABLE, message)),
              Format.FIRST_ROLLING);
      if (loop.isCurrentThread()) {
        connection.onFrame(goodbye);
      } else {
        loop.later(() -> connection.onFrame(goodbye));
      }
    }
  }
}
