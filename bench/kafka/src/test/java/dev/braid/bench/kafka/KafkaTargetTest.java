package dev.braid.bench.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.bench.cli.RunCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class KafkaTargetTest {
  @Test
  @Timeout(300)
  void aRealKafkaBrokerPassesTheSameChecker(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("small.yaml"),
            """
            seed: 1
            warmup_s: 1
            duration_s: 2
            cluster: { brokers: 1, lanes: 4, zones: 1 }
            producers: { count: 2 }
            traffic: { rate: 200, keys: 20, zipf: 0.5, payload_bytes: { median: 64, p99: 256 }, events_per_order: [3, 8], order_span_ms: 500 }
            groups: [{ name: ledger, workers: 1, cost_us: 20 }]
            """);
    System.setProperty("braid.log", "error");
    Path json = folder.resolve("run.json");
    new CommandLine(new RunCommand())
        .execute(
            file.toString(), "--target=kafka-salted-fsync", "--data=" + folder, "--report=" + json);
    JsonNode report = new ObjectMapper().readTree(json.toFile());
    assertThat(report.get("safe").booleanValue()).isTrue();
    assertThat(report.get("delivered").longValue())
        .isGreaterThan(400)
        .isEqualTo(report.get("sent").longValue());
  }
}
