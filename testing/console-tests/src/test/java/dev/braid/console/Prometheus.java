package dev.braid.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.server.local.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A real Prometheus, on the settings that we ship but for their addresses and pace. */
final class Prometheus implements AutoCloseable {
  static final Path FILES = Path.of("../../deploy/monitoring").toAbsolutePath();

  private final String address;
  private final Process process;

  Prometheus(Path folder, List<URI> nodes, Path credentials) throws IOException {
    String targets = nodes.stream().map(URI::getAuthority).collect(joining(", "));
    String settings =
        Files.readString(FILES.resolve("prometheus.yml"))
            .replace("15s", "2s")
            .replace("alerts.yml", FILES.resolve("alerts.yml").toString())
            .replace("/etc/prometheus/braid", credentials.toString())
            .replaceAll("targets: .*", "targets: [" + targets + "]");
    Files.writeString(Files.createDirectories(folder).resolve("prometheus.yml"), settings);
    address = "127.0.0.1:" + Ports.reserve();
    process =
        new ProcessBuilder(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data",
                "--web.listen-address=" + address)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "prometheus.log").toFile())
            .start();
  }

  List<Double> values(String query) {
    return ask("query?query=" + URLEncoder.encode(query, UTF_8)).findValues("value").stream()
        .map(sample -> sample.get(1).asDouble(Double.NaN))
        .toList();
  }

  /** Those that fire, or will if their condition lasts. */
  List<String> alerts() {
    return ask("alerts").findValuesAsText("alertname");
  }

  JsonNode ask(String path) {
    try (InputStream answer =
        URI.create("http://" + address + "/api/v1/" + path).toURL().openStream()) {
      return new ObjectMapper().readTree(answer);
    } catch (IOException e) {
      throw new AssertionError("Prometheus did not answer " + path, e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
