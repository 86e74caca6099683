package dev.braid.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.api.Address;
import dev.braid.api.Braid;
import dev.braid.api.TopicSettings;
import dev.braid.bench.BenchMain;
import dev.braid.gateway.GatewayPort;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.Ports;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs what is in {@code clients/}. These assert safety and progress, never speed. */
class ShippedClientsTest {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  private static final Path TYPESCRIPT = ROOT.resolve("clients/typescript");
  private static final Path PYTHON = ROOT.resolve("clients/python");

  @TempDir static Path folder;
  private static String python;

  private record Exit(int status, String output) {
    void assertSuccess() {
      assertThat(status).as("%s", output).isZero();
    }
  }

  @BeforeAll
  static void build() {
    python =
        Stream.of("python3", "/usr/bin/python3")
            .filter(
                it -> run(PYTHON, Map.of(), it, "-c", "import grpc, google.protobuf").status == 0)
            .findFirst()
            .orElse(null);
    assumeTrue(python != null, "it needs Python with grpcio and protobuf");
    assumeTrue(
        Files.isDirectory(TYPESCRIPT.resolve("node_modules")),
        "it needs 'npm ci' in clients/typescript");
    run(TYPESCRIPT, Map.of(), "npm", "run", "build").assertSuccess();
  }

  @Test
  void bothKeepThePromisesThroughASplitAMergeAndKilledGateways() throws IOException {
    Path file = folder.resolve("report.json");
    Exit exit =
        run(
            ROOT,
            Map.of("PYTHON", python, "NODE_FLAGS", "--merge-quiet-millis=4000"),
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--class-path=" + System.getProperty("java.class.path"),
            BenchMain.class.getName(),
            "run",
            "bench/workloads/gateway-faults.yaml",
            "--target=grpc-clients",
            "--data=" + folder.resolve("data"),
            "--report=" + file);

    assertThat(file).as("%s", exit.output).exists();
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.get("explanations")).as("%s", exit.output).isEmpty();
    assertThat(report.get("problems")).as("%s", exit.output).isEmpty();
    assertThat(report.get("faults")).as("%s", exit.output).hasSize(3);
    assertThat(report.at("/lanes/splits").intValue()).isPositive();
    assertThat(report.at("/lanes/merges").intValue()).isPositive();
    assertThat(report.get("acked").longValue())
        .isGreaterThan(10_000)
        .isEqualTo(report.get("sent").longValue())
        .isEqualTo(report.get("delivered").longValue());
  }

  /** They get a token, and one gateway that is up beside one that is not. */
  @Test
  void eachPassesItsOwnTests() {
    Launch launch = Launch.DEFAULT.withSettings(Map.of("grpc", "on"));
    try (LocalCluster cluster = LocalCluster.found(folder.resolve("cluster"), 1, launch, true)) {
      Authority authority = cluster.authority().orElseThrow();
      Path credentials = authority.token("shop");
      authority.addRule("allow shop produce *");
      authority.addRule("allow shop consume * group *");
      try (Braid braid =
          Braid.builder()
              .seeds(cluster.seeds())
              .credentials(authority.client(Authority.ADMIN))
              .build()) {
        for (String topic : List.of("ts-named", "ts-worker", "py-named", "py-worker")) {
          braid.admin().createTopic(topic, 2, TopicSettings.DEFAULT);
        }
      }
      cluster.stop(); // So that the new rules are surely in force.
      cluster.start();
      Address up = cluster.addressesOf(GatewayPort.ALL.getFirst()).getFirst();
      Map<String, String> environment =
          Map.of(
              "GATEWAYS",
              up + ",127.0.0.1:" + Ports.reserve(),
              "CREDENTIALS",
              credentials.toString());

      run(TYPESCRIPT, environment, "node", "--test", "dist/test/client.test.js").assertSuccess();
      run(PYTHON, environment, python, "-m", "unittest", "tests.test_client").assertSuccess();
    }
  }

  private static Exit run(Path directory, Map<String, String> environment, String... command) {
    try {
      Path output = Files.createTempFile(folder, "output", ".log");
      ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
      builder.environment().putAll(environment);
      Process process = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
      if (!process.waitFor(5, TimeUnit.MINUTES)) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
      }
      return new Exit(process.waitFor(), Files.readString(output));
    } catch (IOException | InterruptedException e) {
      return new Exit(-1, e.toString());
    }
  }
}
