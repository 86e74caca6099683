package dev.braid.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;

/** What is answered. */
record Response(int status, String type, byte[] body) {
  private static final int SMALL_BYTES = 4096;

  /** Keys and values are other people's text, so the page may run nothing but its own files. */
  private static final String POLICY = "default-src 'self'; frame-ancestors 'none'";

  static Response text(int status, String line) {
    return new Response(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
  }

  static Response json(byte[] body) {
    return new Response(200, "application/json", body);
  }

  void send(HttpExchange exchange) throws IOException {
    String accepted = exchange.getRequestHeaders().getFirst("Accept-Encoding");
    boolean zipped = body.length > SMALL_BYTES && Objects.toString(accepted, "").contains("gzip");
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", type);
    headers.set("Cache-Control", "no-store");
    headers.set("Content-Security-Policy", POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    if (status == 401) {
      headers.set("WWW-Authenticate", "Basic realm=\"braid\"");
    }
    if (zipped) {
      headers.set("Content-Encoding", "gzip");
    }
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
      return;
    }
    exchange.sendResponseHeaders(status, zipped ? 0 : body.length);
    try (OutputStream raw = exchange.getResponseBody();
        OutputStream out = zipped ? new GZIPOutputStream(raw) : raw) {
      out.write(body);
    }
  }
}
