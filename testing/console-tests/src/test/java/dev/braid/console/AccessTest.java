package dev.braid.console;

import static dev.braid.console.Patience.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Braid;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.ServerSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node reads the cluster with its own rights, so the port must hold each caller to theirs. */
class AccessTest {
  private static final String TRACE = "/api/trace?topic=pay&key=k&sub_key=o";
  private static final List<String> GUARDED =
      List.of("/", "/metrics", "/api/cluster", "/api/topic?topic=pay", TRACE);

  /** Someone who asks. */
  private record Visitor(int port, SocketFactory sockets, String authorization) {
    String get(String path) {
      try (Socket socket = sockets.createSocket("127.0.0.1", port)) {
        String request =
            "GET %s HTTP/1.1\r\nAuthorization: %s\r\nConnection: close\r\n\r\n"
                .formatted(path, authorization);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
      } catch (IOException e) {
        return e.toString();
      }
    }

    Visitor showing(String header) {
      return new Visitor(port, sockets, header);
    }

    void gets(int status, List<String> paths) {
      assertThat(paths).allSatisfy(path -> assertThat(get(path)).startsWith("HTTP/1.1 " + status));
    }
  }

  @Test
  void eachCallerSeesOnlyWhatTheRulesAllow(@TempDir Path folder) throws IOException {
    try (LocalCluster cluster = LocalCluster.found(folder, 1, Launch.DEFAULT, true)) {
      Authority authority = cluster.authority().orElseThrow();
      Path admin = authority.client(Authority.ADMIN);
      try (Braid braid = Braid.builder().seeds(cluster.seeds()).credentials(admin).build()) {
        braid.admin().createTopic("pay", 1, TopicSettings.DEFAULT);
        braid.producer("pay").send(Message.of("k", "o", "secret".getBytes(UTF_8))).join();
      }
      Path watcher = authority.token("watcher");
      String token = Files.readString(watcher.resolve("token")).strip();
      URI url = URI.create(cluster.consoleUrl(1).orElseThrow());
      assertThat(url.getScheme()).isEqualTo("https");
      Visitor stranger = new Visitor(url.getPort(), Sockets.of(watcher), "");
      Visitor bearer = stranger.showing("Bearer " + token);

      until(() -> stranger.gets(200, List.of("/health", "/ready")));
      stranger.gets(401, GUARDED);
      stranger.showing("Bearer wrong").gets(401, GUARDED);
      until(() -> bearer.gets(403, GUARDED));

      authority.addRule("allow watcher observe *");
      until(() -> bearer.gets(200, GUARDED.subList(0, 4)));
      bearer.gets(403, List.of(TRACE));
      String basic = Base64.getEncoder().encodeToString(("me:" + token).getBytes(UTF_8));
      stranger.showing("Basic " + basic).gets(200, List.of("/"));

      assertThat(new Visitor(url.getPort(), Sockets.of(admin), "").get(TRACE)).contains("secret");
      assertThat(new Visitor(url.getPort(), SocketFactory.getDefault(), "").get("/health"))
          .doesNotContain("alive");
      until(
          () ->
              assertThat(cluster.node(1).log())
                  .content()
                  .containsPattern("AUDIT: refused .* HTTP port: no certificate or token")
                  .containsPattern("AUDIT: refused .* HTTP port: watcher may not observe"));
      assertThat(cluster.node(1).log()).content().doesNotContain(token);
    }
  }

  @Test
  void thePortDoesNotFaceTheNetworkByAccident() {
    assertThatThrownBy(() -> ServerSettings.read(List.of("--http=0.0.0.0:8400"), Map.of()))
        .hasMessageContaining("0.0.0.0:8400");
  }
}
