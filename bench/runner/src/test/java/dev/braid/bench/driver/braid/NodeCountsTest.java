package dev.braid.bench.driver.braid;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.NodeReport.Count;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeCountsTest {
  @Test
  void aNodeThatStartsAgainAddsToWhatItHadCounted() {
    NodeCounts counts = new NodeCounts();
    counts.add(1, List.of(new Count("a", 5), new Count("b", 1)));
    counts.add(2, List.of(new Count("a", 100)));
    counts.add(1, List.of(new Count("a", 7), new Count("b", 1)));
    counts.add(1, List.of(new Count("a", 2), new Count("b", 3)));
    assertThat(counts.sums()).isEqualTo(Map.of("a", 109L, "b", 4L));
  }
}
