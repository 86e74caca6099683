package dev.braid.console;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.braid.protocol.model.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** The HTTP server. It has threads of its own, so no request can hold up a message. */
public final class Console implements AutoCloseable {
  private static final int BACKLOG = 128;

  /** The JDK's server takes its limits from properties. Times are in seconds. */
  private static final Map<String, String> LIMITS =
      Map.of(
          "jdk.httpserver.maxConnections", "256",
          "sun.net.httpserver.maxReqTime", "5",
          "sun.net.httpserver.maxRspTime", "30",
          "sun.net.httpserver.maxReqHeaderSize", "32768",
          "sun.net.httpserver.nodelay", "true");

  private final HttpServer server;

  private Console(HttpServer server) {
    this.server = server;
  }

  public static Console start(Address address, Optional<SSLContext> tls, Node node)
      throws IOException {
    LIMITS.forEach(System.getProperties()::putIfAbsent);
    HttpServer server = tls.isPresent() ? secure(tls.get()) : HttpServer.create();
    server.bind(new InetSocketAddress(address.host(), address.port()), BACKLOG);
    Routes routes = new Routes(node);
    server.createContext("/", exchange -> serve(routes, exchange));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    return new Console(server);
  }

  private static HttpServer secure(SSLContext context) throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(
        new HttpsConfigurator(context) {
          @Override
          public void configure(HttpsParameters connection) {
            SSLParameters parameters = context.getDefaultSSLParameters();
            parameters.setProtocols(new String[] {"TLSv1.3"});
            parameters.setWantClientAuth(true);
            connection.setSSLParameters(parameters);
          }
        });
    return server;
  }

  private static void serve(Routes routes, HttpExchange exchange) throws IOException {
    try (exchange) {
      routes.answer(new Request(exchange)).send(exchange);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
