package dev.braid.bench.report;

import static dev.braid.bench.history.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.braid.bench.history.Timeline.Rise;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StagesTest {
  @Test
  void theWorstSecondHasTheMeansOfItsOwnSlowestMessagesFirst() {
    List<Rise> rises =
        List.of(
            new Rise(
                0, SECOND, Map.of("traces.other.50.count", 1L, "traces.other.50.gate", 50_000L)),
            new Rise(
                5 * SECOND,
                6 * SECOND,
                Map.of(
                    "traces.other.50.count",
                    2L,
                    "traces.other.50.commit",
                    120_000L,
                    "traces.other.0.count",
                    90L,
                    "traces.split.100.count",
                    7L)));
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();

    Stages.add(rows, "other", Map.of(0, 20.0, 5, 60.0), rises);

    assertThat(rows.at("/0/at_s").intValue()).isEqualTo(5);
    assertThat(rows.at("/0/traced").findValuesAsText("from_ms")).containsExactly("50", "0");
    JsonNode slowest = rows.at("/0/traced/0");
    assertThat(slowest.get("commit_ms").doubleValue()).isEqualTo(60);
    assertThat(slowest.get("gate_ms").doubleValue()).isZero();
  }
}
