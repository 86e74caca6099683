package dev.braid.architecture;

import static dev.braid.architecture.Project.matches;
import static dev.braid.architecture.Project.read;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualLinksTest {
  @Test
  void eachLinkInTheManualLeadsToAFileAndAHeading() {
    assertThat(Project.manual().stream().flatMap(ManualLinksTest::brokenLinks)).isEmpty();
  }

  private static Stream<String> brokenLinks(Path page) {
    return matches("\\]\\(([^):\\s]+)\\)", read(page))
        .filter(link -> !works(page, link))
        .map(link -> page + ": " + link);
  }

  private static boolean works(Path page, String link) {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    return Files.exists(target)
        && (parts.length == 1 || anchors(target).anyMatch(parts[1]::equals));
  }

  private static Stream<String> anchors(Path page) {
    return matches("(?m)^#+ (.+)$", read(page))
        .map(it -> it.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'));
  }
}
