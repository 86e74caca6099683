package dev.braid.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A program that was written for fb4bf858 compiles and links, or the changelog says what to do. */
class ReleasedApiTest {
  private static final Path RELEASED = Path.of("src", "test", "resources", "api-fb4bf858.txt");
  private static final String BROKEN = "BROKEN ";

  private final Set<String> facts = PublicApi.facts();

  @Test
  void whatWasReleasedStillHolds() throws IOException {
    assertThat(Files.readAllLines(RELEASED))
        .isNotEmpty()
        .filteredOn(fact -> !fact.startsWith(BROKEN) && !facts.contains(fact))
        .as(
            "keep these; or put '%s' before each in %s, and its upgrade step in CHANGELOG.md",
            BROKEN, RELEASED.toAbsolutePath())
        .isEmpty();
  }

  @Test
  void eachBreakIsRealAndHasItsUpgradeStep() throws IOException {
    String changes = Files.readString(Project.file("CHANGELOG.md"));
    String steps = changes.substring(changes.indexOf("Upgrading from 0.2.0")).split("\n#", 2)[0];
    for (String line : Files.readAllLines(RELEASED)) {
      if (line.startsWith(BROKEN)) {
        assertThat(facts).doesNotContain(line.substring(BROKEN.length()));
        String type =
            line.substring(0, line.indexOf(':')).replaceAll(".*\\.", "").replace('$', '.');
        assertThat(steps).containsPattern("`" + Pattern.quote(type) + "[`.]");
      }
    }
  }
}
