package dev.braid.console.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.compression.StandardCompressionOptions;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.util.concurrent.Executor;

/** One connection. It has one request at a time, and only a guest has a second. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close.
final class Visit extends SimpleChannelInboundHandler<Object> {
  private static final Response MALFORMED = Response.text(400, "that is not a request");
  private static final int LINE_BYTES = 16 << 10;
  private static final int HEADER_BYTES = 32 << 10;

  private final Site site;
  private final Seating seating;
  private final Executor work;
  private final boolean onLoopback;
  private boolean busy;

  Visit(Site site, Seating seating, Executor work, boolean onLoopback) {
    this.site = site;
    this.seating = seating;
    this.work = work;
    this.onLoopback = onLoopback;
  }

  void attachTo(Channel socket) {
    HttpDecoderConfig limits =
        new HttpDecoderConfig().setMaxInitialLineLength(LINE_BYTES).setMaxHeaderSize(HEADER_BYTES);
    var gzip = new HttpContentCompressor(StandardCompressionOptions.gzip());
    socket.pipeline().addLast(new HttpServerCodec(limits), gzip, new ChunkedWriteHandler(), this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    if (!(message instanceof HttpRequest head)) {
      return; // No path takes a body.
    }
    Channel socket = context.channel();
    if (busy) {
      socket.close();
      return;
    }
    busy = true;
    if (head.decoderResult().isFailure()) {
      MALFORMED.send(socket, false, afterResponse(socket, false));
    } else {
      serve(socket, head);
    }
  }

  private void serve(Channel socket, HttpRequest head) {
    SslHandler tls = socket.pipeline().get(SslHandler.class);
    Request request = new Request(head, tls == null ? null : tls.engine().getSession(), onLoopback);
    boolean isGuest = site.welcomes(request);
    if (isGuest && !seating.seatGuest(socket)) {
      socket.close();
      return;
    }
    boolean stays = isGuest && request.isGet() && HttpUtil.isKeepAlive(head);
    ChannelPromise sent = afterResponse(socket, stays);
    work.execute(
        () -> {
          if (socket.isOpen()) {
            site.answer(request).send(socket, stays, sent);
          }
        });
  }

  private ChannelPromise afterResponse(Channel socket, boolean stays) {
    return socket
        .newPromise()
        .addListener(
            sent -> {
              if (stays && sent.isSuccess()) {
                busy = false;
              } else {
                socket.close();
              }
            });
  }

  /** Not logged, or any stranger could fill the log. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
