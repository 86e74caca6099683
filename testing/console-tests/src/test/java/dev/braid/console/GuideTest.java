package dev.braid.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class GuideTest {
  @Test
  void theManualSaysWhatToDoAtEveryAlert() throws IOException {
    String guide = Files.readString(Path.of("../../docs/monitoring.md"));
    String rules = Files.readString(Path.of("../../deploy/monitoring/alerts.yml"));
    assertThat(Pattern.compile("alert: (\\w+)").matcher(rules).results())
        .isNotEmpty()
        .allSatisfy(alert -> assertThat(guide).contains("| `" + alert.group(1) + "` |"));
  }
}
