package dev.braid.archive.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.history.Span;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.LogState;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SurveyTest {
  private static final long SOURCE = 70_001;

  @Test
  void oneLogOfAPartitionedCopyDoesNotHideWhatAnotherLacks() {
    var noLanes = new LogState(List.of(), List.of());
    Survey copy = Survey.of(List.of(log(1, 50), log(2, 40), Map.entry(3, Optional.of(noLanes))));
    List<Span> committed = List.of(new Span(SOURCE, Range.ALL, 0, 50));

    assertThat(copy.ofEachLog().map(it -> it.copied().ahead(committed).size()))
        .containsExactly(0, 1);
  }

  private static Map.Entry<Integer, Optional<LogState>> log(int id, long copied) {
    var lane = new LaneState(10_000 + id, Range.ALL, 0, 0, true, 0, List.of());
    var mark = new LogState.Copied(SOURCE, Range.ALL, copied);
    return Map.entry(id, Optional.of(new LogState(List.of(lane), List.of(mark))));
  }
}
