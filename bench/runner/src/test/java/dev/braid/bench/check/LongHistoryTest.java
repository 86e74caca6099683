package dev.braid.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.bench.history.History;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongHistoryTest {
  @Test
  void theOneBadMessageAmongManyIsFound(@TempDir Path folder) throws IOException {
    LongHistory.write(folder, 200_000);
    Timeline timeline = Timeline.load(List.of(folder));
    Report report = new Report(timeline, Checker.check(timeline, new History(List.of(folder))));
    assertThat(report.figure("delivered").longValue()).isEqualTo(200_000);
    assertThat(report.explanations()).singleElement().asString().startsWith("phantom");
  }
}
