package dev.braid.console;

import static dev.braid.console.Patience.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Probes, metrics and the API, asked over a bare socket. */
class PortTest {
  @TempDir Path folder;
  private LocalCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  @Needs("promtool")
  void metricsCountWhatHappenedAndCoverTheAlertsAndTheDashboard() throws Exception {
    cluster = LocalCluster.found(folder, 1, Launch.DEFAULT);
    try (Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
      Admin admin = braid.admin();
      admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
      admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
      send(braid, "order", 0, 100);
      admin.splitLane(admin.cluster().lanes().getFirst().id(), 3);
      send(braid, "order", 100, 120);
      String group = "{group=\"ledger\",topic=\"pay\"} ";
      until(
          () ->
              assertThat(get("/metrics").lines())
                  .contains(
                      "braid_save_duration_seconds_count 120",
                      "braid_seals_total{kind=\"split\"} 1.0",
                      "braid_seals_total{kind=\"merge\"} 0.0",
                      "braid_topic_open_lanes{topic=\"pay\"} 3.0",
                      "braid_group_lag_messages" + group + "120.0",
                      "braid_group_parent_lag_messages" + group + "100.0",
                      "braid_group_waiting_lanes" + group + "3.0"));
      assertThat(get("/metrics"))
          .contains("braid_traced_messages_total{")
          .containsPattern("braid_traced_seconds_total.from_ms=.*,keys=.other.,stage=.commit");
      braid.worker(
          "pay",
          "broken",
          _ -> {
            throw new IOException("no database");
          });
      try (Shop shop = new Shop(braid, "pay", 10)) {
        shop.sale(true);
        until(() -> assertThat(get("/metrics")).contains(namesInMonitoring()));
        assertThat(lint(bodyOf(get("/metrics")))).isEmpty();
      }
      admin.deleteTopic("pay");
      until(() -> assertThat(get("/metrics")).contains("braid_ready").doesNotContain("\"pay\""));
    }
  }

  @Test
  void aTraceIsInOrderAndSaysWhenItStopsShort() throws IOException {
    cluster = LocalCluster.found(folder, 1, Launch.DEFAULT);
    try (Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
      Admin admin = braid.admin();
      admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
      send(braid, "short", 0, 2);
      send(braid, "long", 0, 70_000);
      send(braid, "short", 2, 4);
      admin.splitLane(admin.cluster().lanes().getFirst().id(), 2);
      send(braid, "short", 4, 6);
      send(braid, "long", 70_000, 70_050);
      until(() -> assertThat(admin.cachedCluster().seals()).hasSize(1));
    }
    assertThat(trace("short").findValuesAsText("preview")).isEqualTo(numbers(0, 6));
    assertThat(trace("short").get("complete").asBoolean()).isTrue();
    assertThat(trace("long").findValuesAsText("preview")).isEqualTo(numbers(69_850, 70_050));
    assertThat(trace("long").get("complete").asBoolean()).isFalse();
  }

  @Test
  void aReplicaThatWaitsIsAliveButNotReady() {
    cluster = LocalCluster.found(folder, 3, Launch.DEFAULT);
    until(() -> assertThat(get("/ready")).startsWith("HTTP/1.1 200"));
    cluster.kill();
    cluster.node(1).start();
    until(() -> assertThat(get("/metrics")).containsPattern("role=\"waiting\"} [1-9]"));
    assertThat(get("/health")).startsWith("HTTP/1.1 200");
    assertThat(get("/ready")).startsWith("HTTP/1.1 503");
    cluster.start();
    until(() -> assertThat(get("/ready")).startsWith("HTTP/1.1 200"));
  }

  @Test
  void aProbeIsAnsweredAsBalancersSendIt() {
    cluster = LocalCluster.found(folder, 1, Launch.DEFAULT);
    until(() -> assertThat(get("/ready")).startsWith("HTTP/1.1 200"));
    for (String probe : List.of("/health", "/health/", "/health?from=balancer")) {
      assertThat(ask("GET " + probe, "10.0.0.7:8400"))
          .startsWith("HTTP/1.1 200")
          .endsWith("alive\n");
      assertThat(ask("HEAD " + probe, "braid")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
      assertThat(exchange("OPTIONS " + probe + " HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    }
    assertThat(ask("POST /health", "localhost")).startsWith("HTTP/1.1 405");
    assertThat(ask("GET /health/../api/cluster", "evil.example")).startsWith("HTTP/1.1 403");
  }

  @Test
  void whatIsNotMeantToBeServedIsRefused() throws IOException {
    cluster = LocalCluster.found(folder, 1, Launch.DEFAULT);
    until(() -> assertThat(get("/")).contains("<title>Braid"));
    assertThat(get("/../Console.class")).startsWith("HTTP/1.1 404");
    assertThat(get("/%2e%2e/page/app.js")).startsWith("HTTP/1.1 404");
    assertThat(get("/api/topic")).startsWith("HTTP/1.1 400");
    assertThat(get("/api/topic?topic=none")).contains("there is no topic 'none'");
    assertThat(ask("POST /api/cluster", "localhost")).startsWith("HTTP/1.1 405");
    assertThat(ask("GET /api/cluster", "evil.example")).startsWith("HTTP/1.1 403");
    try (Socket slow = new Socket(InetAddress.getLoopbackAddress(), port())) {
      slow.setSoTimeout(60_000);
      slow.getOutputStream().write("GET /hea".getBytes(UTF_8));
      assertThat(get("/health")).startsWith("HTTP/1.1 200");
      assertThat(slow.getInputStream().read()).as("the node hangs up").isEqualTo(-1);
    }
  }

  @Test
  void aNodeServesEvenIfItsHttpPortIsTaken() throws IOException {
    cluster = LocalCluster.found(folder, 1, Launch.DEFAULT);
    cluster.kill();
    try (var _ = new ServerSocket(port(), 1, InetAddress.getLoopbackAddress())) {
      cluster.node(1).start();
      cluster.node(1).awaitReady(Duration.ofSeconds(90));
      until(() -> assertThat(cluster.node(1).log()).content().contains("no console"));
    }
  }

  private static void send(Braid braid, String subKey, int from, int to) {
    try (Producer producer = braid.producer("pay")) {
      numbers(from, to).stream()
          .map(number -> producer.send(Message.of("k", subKey, number.getBytes(UTF_8))))
          .toList()
          .forEach(saved -> saved.join());
    }
  }

  private static List<String> numbers(int from, int to) {
    return IntStream.range(from, to).mapToObj(Integer::toString).toList();
  }

  private JsonNode trace(String subKey) throws IOException {
    return new ObjectMapper().readTree(bodyOf(get("/api/trace?topic=pay&key=k&sub_key=" + subKey)));
  }

  private static List<String> namesInMonitoring() {
    try {
      String files =
          Files.readString(Path.of("../../deploy/monitoring/alerts.yml"))
              + Files.readString(Path.of("../../deploy/monitoring/grafana.json"));
      return Pattern.compile("(braid|jvm|process)_\\w+")
          .matcher(files)
          .results()
          .map(MatchResult::group)
          .filter(it -> !it.startsWith("braid_quota_")) // It has no rules: see PrincipalQuotaIT.
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String lint(String metrics) throws IOException {
    Process promtool =
        new ProcessBuilder("promtool", "check", "metrics").redirectErrorStream(true).start();
    try (OutputStream in = promtool.getOutputStream()) {
      in.write(metrics.getBytes(UTF_8));
    }
    return new String(promtool.getInputStream().readAllBytes(), UTF_8);
  }

  private static String bodyOf(String response) {
    return response.substring(response.indexOf("\r\n\r\n") + 4);
  }

  private int port() {
    return URI.create(cluster.consoleUrl(1).orElseThrow()).getPort();
  }

  private String get(String path) {
    return ask("GET " + path, "localhost");
  }

  private String ask(String line, String host) {
    return exchange(line + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n");
  }

  private String exchange(String request) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new AssertionError("no answer", e);
    }
  }
}
