package dev.braid.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  private static final String GOOD =
      """
      seed: 1
      warmup_s: 1
      duration_s: 2
      cluster: { brokers: 3, lanes: 4, zones: 3 }
      producers: { count: 5 }
      traffic:
        rate: 100
        keys: 10
        zipf: 0.8
        payload_bytes: { median: 256, p99: 1024 }
        events_per_order: [3, 8]
        order_span_ms: 2000
      groups:
        - { name: ledger, workers: 2, cost_us: 20 }
      faults:
        - { on: "split:k", nth: 2, do: one-way, target: "leader:k" }
      expect: { lanes.end: 44 }
      """;

  @Test
  void everyWorkloadOfTheProjectReads() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../..", "workloads"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".yaml")).map(WorkloadFile::read))
          .hasSizeGreaterThan(8);
    }
  }

  @ParameterizedTest
  @CsvSource({"on:", "\"on\":", "true:"})
  void aTriggerHasSeveralSpellings(String spelling) {
    Workload workload = WorkloadFile.parse("w.yaml", GOOD.replace("{ on:", "{ " + spelling));
    assertThat(workload.faults())
        .containsExactly(
            new Fault(
                null,
                new Fault.Trigger(false, "k", 2),
                Fault.Action.ONE_WAY,
                new Fault.Aim(Fault.Victim.LEADER, "k"),
                null));
  }

  @Test
  void anAliasStandsForItsAnchor() {
    String aliased =
        GOOD.replace("brokers: 3", "brokers: &three 3").replace("zones: 3", "zones: *three");
    assertThat(WorkloadFile.parse("w.yaml", aliased)).isEqualTo(WorkloadFile.parse("w.yaml", GOOD));
  }

  @Test
  void keysThatAreBesideEachOtherAreNamedWithTheirLine() {
    String surge = "  - { key: %s, beside: %s, at_s: 1, rate: 100, hold_s: 1 }\n";
    String circle = "surges:\n" + surge.formatted("a", "b") + surge.formatted("b", "a");
    assertThatThrownBy(() -> WorkloadFile.parse("w.yaml", circle + GOOD))
        .hasMessage("w.yaml:3: 'beside' goes round in a circle");
  }

  @Test
  void aSecondDocumentIsNotPassedOver() {
    assertThatThrownBy(() -> WorkloadFile.parse("w.yaml", GOOD + "---\nseed: 2"))
        .hasMessage("w.yaml:19: the file must be one document");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          count: 5      | count: 5, cont: 1 | w.yaml:5: 'cont' is not a field here
          rate: 100     | rate: -1          | w.yaml:7: 'rate' must be a number
          keys: 10      | keys: many        | w.yaml:8: 'keys' must be a whole number
          zipf: 0.8     | keys: 10          | w.yaml:9: 'keys' is given twice
          [3, 8]        | [8, 3]            | w.yaml:11: 'events_per_order' must be a whole number from 8
          , cost_us: 20 | ``                | w.yaml:14: 'cost_us' is missing
          one-way       | explode           | w.yaml:16: 'do' must be one of
          leader:k      | worker:ledger     | w.yaml:16: 'target' is a worker
          nth: 2        | at_s: 1           | w.yaml:16: 'faults' each need either
          lanes.end     | lanes.ned         | w.yaml:17: 'lanes.ned' is not a figure
          ledger        | final-reread      | w.yaml:14: 'name' is that of the runner's own group
          zones: 3 }    | zones: 3 } }      | w.yaml:4: not YAML
          """)
  void aMistakeIsNamedWithItsLine(String good, String bad, String error) {
    assertThatThrownBy(() -> WorkloadFile.parse("w.yaml", GOOD.replace(good, bad)))
        .isInstanceOf(WorkloadException.class)
        .hasMessageStartingWith(error);
  }
}
