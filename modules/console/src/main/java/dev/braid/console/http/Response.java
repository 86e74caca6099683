package dev.braid.console.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.stream.ChunkedStream;
import java.io.ByteArrayInputStream;

/** What is answered. */
public record Response(int status, String type, byte[] body) {
  /** Keys and values are other people's text, so the page may run nothing but its own files. */
  private static final String POLICY = "default-src 'self'; frame-ancestors 'none'";

  public static Response text(int status, String line) {
    return new Response(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
  }

  public static Response json(byte[] body) {
    return new Response(200, "application/json", body);
  }

  /** The body leaves in pieces, since a slow reader must not hold the broker's socket buffers. */
  void send(Channel socket, boolean keepAlive, ChannelPromise sent) {
    HttpResponse response =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
    HttpUtil.setKeepAlive(response, keepAlive);
    response
        .headers()
        .set("Content-Type", type)
        .set("Content-Length", body.length)
        .set("Cache-Control", "no-store")
        .set("Content-Security-Policy", POLICY)
        .set("X-Content-Type-Options", "nosniff");
    if (status == 401) {
      response.headers().set("WWW-Authenticate", "Basic realm=\"braid\"");
    }
    var _ = socket.write(response);
    var _ =
        socket.writeAndFlush(
            new HttpChunkedInput(new ChunkedStream(new ByteArrayInputStream(body))), sent);
  }
}
