package dev.braid.console;

import static dev.braid.console.Patience.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.security.Authority;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Strangers crowd the HTTP port, and dial again whenever they are cut off. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "it needs many loopback addresses, and /proc")
class CrowdTest {
  private static final int STRANGERS = 1_500;
  private static final int MOST_FILES = 1_200;
  private static final int PATIENCE_MILLIS = 60_000;
  private static final byte[] HALF_A_HANDSHAKE = {22, 3, 3, 1, 0, 1};

  private final ExecutorService crowd = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger dialled = new AtomicInteger();
  private LocalCluster cluster;
  private SocketFactory anonymous;
  private SocketFactory prometheus;
  private int port;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.found(folder, 1, Launch.DEFAULT, true);
    Authority authority = cluster.authority().orElseThrow();
    anonymous = Sockets.of(authority.token("nobody"));
    prometheus = Sockets.of(authority.client(Authority.ADMIN));
    port = URI.create(cluster.consoleUrl(1).orElseThrow()).getPort();
    until(() -> assertThat(cluster.node(1).log()).content().contains("the console and metrics"));
  }

  @AfterEach
  void stop() {
    crowd.shutdownNow();
    cluster.close();
  }

  @Test
  void probesAndScrapesFromElsewhereAreEachAnsweredAtTheFirstTry() throws IOException {
    gather(4);
    for (int i = 0; i < 20; i++) {
      try (Socket probe = anonymous.createSocket("127.0.0.1", port);
          Socket scrape = prometheus.createSocket("127.0.0.1", port)) {
        assertThat(get(probe, "/health")).startsWith("HTTP/1.1 200");
        assertThat(get(scrape, "/metrics")).startsWith("HTTP/1.1 200");
      }
    }
    String pid = Files.readString(cluster.node(1).log().resolveSibling("pid")).strip();
    try (Stream<Path> files = Files.list(Path.of("/proc", pid, "fd"))) {
      assertThat(files.count()).isLessThan(MOST_FILES);
    }
  }

  /** Each stranger has an address of its own, so that no address stands out. */
  @Test
  void aScraperKeepsItsConnectionWhoeverComes() throws IOException {
    try (Socket scrape = prometheus.createSocket("127.0.0.1", port)) {
      assertThat(get(scrape, "/metrics")).startsWith("HTTP/1.1 200");
      gather(STRANGERS);
      assertThat(get(scrape, "/metrics")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void aProbeEarnsAStrangerNoPlace() throws IOException {
    try (Socket probe = anonymous.createSocket("127.0.0.1", port)) {
      assertThat(get(probe, "/health")).startsWith("HTTP/1.1 200").contains("close");
      assertThat(probe.getInputStream().read()).isEqualTo(-1);
    }
  }

  private void gather(int addresses) throws IOException {
    for (int i = 0; i < STRANGERS; i++) {
      int host = i % addresses;
      InetAddress from = InetAddress.getByName("127.1.%d.%d".formatted(host / 250, 1 + host % 250));
      byte[] words = i % 3 == 0 ? new byte[0] : HALF_A_HANDSHAKE;
      var _ = crowd.submit(() -> loiter(from, words));
    }
    until(() -> assertThat(dialled).hasValueGreaterThan(2 * STRANGERS));
  }

  private Void loiter(InetAddress from, byte[] words) throws InterruptedException {
    while (true) {
      try (Socket socket = new Socket("127.0.0.1", port, from, 0)) {
        dialled.incrementAndGet();
        socket.getOutputStream().write(words);
        socket.getInputStream().readAllBytes();
      } catch (IOException cutOff) {
        // And so it dials again.
      }
      Thread.sleep(100);
    }
  }

  /** The response's head. Its body is read too, so that the connection can be used again. */
  private static String get(Socket socket, String path) throws IOException {
    socket.setSoTimeout(PATIENCE_MILLIS);
    socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
    BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    StringBuilder head = new StringBuilder();
    long length = 0;
    for (String line = in.readLine(); line != null && !line.isEmpty(); line = in.readLine()) {
      head.append(line).append('\n');
      if (line.toLowerCase(Locale.ROOT).startsWith("content-length: ")) {
        length = Long.parseLong(line.substring(line.indexOf(' ') + 1));
      }
    }
    assertThat(in.skip(length)).isEqualTo(length);
    return head.toString();
  }
}
