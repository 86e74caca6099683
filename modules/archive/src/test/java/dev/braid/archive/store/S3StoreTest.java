package dev.braid.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A call fails when it stands still, and not when it is slow. */
class S3StoreTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int STEPS = 64;
  private static final int STEP_BYTES = 1 << 20;
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "aws.accessKeyId", "none",
          "aws.secretAccessKey", "none",
          "aws.region", "us-east-1",
          "aws.disableEc2Metadata", "true");

  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private HttpServer server;

  @AfterEach
  void stop() {
    ended.complete(null);
    server.stop(0);
    PROPERTIES.keySet().forEach(System::clearProperty);
  }

  @Test
  void aPutThatMovesOutlastsTheTimeout() throws IOException {
    try (Store store = storeOf(S3StoreTest::takeSlowly)) {
      assertThat(store.create("large", new byte[STEPS * STEP_BYTES])).isTrue();
    }
  }

  @Test
  void aPutThatNobodyReadsFails() throws IOException {
    try (Store store = storeOf(_ -> ended.join())) {
      assertThatThrownBy(() -> store.create("large", new byte[STEPS * STEP_BYTES]))
          .isInstanceOf(StoreException.class)
          .hasMessageContaining("no answer");
    }
  }

  private static void takeSlowly(HttpExchange call) throws IOException {
    while (call.getRequestBody().readNBytes(STEP_BYTES).length > 0) {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
    call.sendResponseHeaders(200, -1);
    call.close();
  }

  private Store storeOf(HttpHandler handler) throws IOException {
    PROPERTIES.forEach(System::setProperty);
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", handler);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return new S3Store("s3://bucket", Optional.of(endpoint), TIMEOUT);
  }
}
