package dev.braid.bench.pulsar;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.bench.cli.RunCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("slow")
class PulsarTargetTest {
  /** Five segments do not divide Pulsar's hashes evenly, and each must still own its positions. */
  private static final String WORKLOAD =
      """
      seed: 1
      warmup_s: 1
      duration_s: 3
      cluster: { brokers: 1, lanes: 5, zones: 1 }
      producers: { count: 2 }
      traffic: { rate: 1500, keys: 20, zipf: 0.5, payload_bytes: { median: 64, p99: 256 }, events_per_order: [3, 8], order_span_ms: 500 }
      groups: [{ name: ledger, workers: 2, cost_us: 20 }]
      """;

  @Test
  @Timeout(600)
  void aRealPulsarNodePassesTheSameChecker(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("small.yaml"), WORKLOAD);
    Path json = folder.resolve("run.json");
    new CommandLine(new RunCommand())
        .execute(file.toString(), "--target=pulsar-salted", "--data=" + folder, "--report=" + json);
    JsonNode report = new ObjectMapper().readTree(json.toFile());
    assertThat(report.get("safe").booleanValue())
        .as(report.get("explanations").toString())
        .isTrue();
    assertThat(report.get("sent").longValue()).isGreaterThan(4_000);
    assertThat(report.get("delivered")).isEqualTo(report.get("sent"));
  }
}
