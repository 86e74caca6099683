package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The HTTP port's one socket thread parses a header of up to 32 KiB before it knows who is calling.
 * If that took quadratic time, a stranger could make a healthy node fail its liveness probe.
 */
class SlowPasswordIT {
  private static final int STRANGERS = 8;
  private static final int PASSWORD_BYTES = 24_000;
  private static final int PROBES = 6;

  /** What operations.md allows the broker's loop. Kubernetes waits 1 s by default. */
  private static final int PATIENCE_MILLIS = 2_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private SocketFactory anonymous;
  private int port;
  private volatile boolean over;

  @Test
  void passwordsWithNoColonKeepNoProbeWaiting() throws Exception {
    assertProbesAreAnsweredBeside("a".repeat(PASSWORD_BYTES));
  }

  /** The control: as many requests of the same size. */
  @Test
  void passwordsWithAColonKeepNoProbeWaiting() throws Exception {
    assertProbesAreAnsweredBeside("a".repeat(PASSWORD_BYTES - 1) + ":");
  }

  private void assertProbesAreAnsweredBeside(String password) throws Exception {
    Authority authority = cluster.startSecure(1, Map.of());
    Path prometheus = authority.token("prometheus");
    authority.addRule("allow prometheus observe *");
    anonymous = Tricks.context(prometheus).getSocketFactory(); // It holds no certificate.
    port = URI.create(cluster.processes.consoleUrl(1).orElseThrow()).getPort();
    String bearer = "Bearer " + Tricks.tokenIn(prometheus);
    Wait.until(() -> assertThat(get("/metrics", bearer, 10_000)).startsWith("HTTP/1.1 200"));

    String basic = "Basic " + Base64.getEncoder().encodeToString(password.getBytes(UTF_8));
    Runnable stranger =
        () -> {
          while (!over) {
            get("/", basic, 10_000);
            Wait.millis(100);
          }
        };
    List<Thread> strangers =
        Stream.generate(() -> Thread.ofPlatform().daemon().start(stranger))
            .limit(STRANGERS)
            .toList();
    Wait.millis(2_000);

    List<String> failed = new ArrayList<>();
    for (int i = 0; i < PROBES; i++) {
      for (String path : List.of("/health", "/metrics")) {
        long began = System.nanoTime();
        String answer = get(path, path.equals("/health") ? "" : bearer, PATIENCE_MILLIS);
        long millis = (System.nanoTime() - began) / 1_000_000;
        if (!answer.startsWith("HTTP/1.1 200") || millis > PATIENCE_MILLIS) {
          failed.add(path + " after " + millis + " ms: " + answer.lines().findFirst().orElse(""));
        }
      }
      Wait.millis(500);
    }
    over = true;
    for (Thread thread : strangers) {
      thread.join();
    }
    assertThat(failed).as("of %d probes and scrapes, those that failed", 2 * PROBES).isEmpty();
  }

  private String get(String path, String authorization, int patienceMillis) {
    try (Socket socket = anonymous.createSocket("127.0.0.1", port)) {
      socket.setSoTimeout(patienceMillis);
      String request =
          "GET %s HTTP/1.1\r\nAuthorization: %s\r\nConnection: close\r\n\r\n"
              .formatted(path, authorization);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      return e.toString();
    }
  }
}
