package dev.braid.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import java.net.URLDecoder;
import java.util.Objects;
import java.util.stream.Stream;

/** What was asked. */
record Request(HttpExchange exchange) {
  private static final String LOOPBACK_HOST = "(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?";

  boolean isGet() {
    return exchange.getRequestMethod().equals("GET");
  }

  String path() {
    return exchange.getRequestURI().getPath();
  }

  String parameter(String name) {
    String query = Objects.toString(exchange.getRequestURI().getRawQuery(), "");
    return Stream.of(query.split("&"))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), UTF_8))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("'" + name + "' is missing"));
  }

  Node.Caller caller() {
    return new Node.Caller(
        exchange instanceof HttpsExchange secure ? secure.getSSLSession() : null,
        exchange.getRequestHeaders().getFirst("Authorization"));
  }

  /** Without TLS, a web site can point its own name at 127.0.0.1 and read what is there. */
  boolean isRebound() {
    return !(exchange instanceof HttpsExchange)
        && exchange.getHttpContext().getServer().getAddress().getAddress().isLoopbackAddress()
        && !header("Host").matches(LOOPBACK_HOST);
  }

  private String header(String name) {
    return Objects.toString(exchange.getRequestHeaders().getFirst(name), "");
  }
}
