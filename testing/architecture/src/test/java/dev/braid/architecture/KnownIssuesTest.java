package dev.braid.architecture;

import static dev.braid.architecture.Project.matches;
import static dev.braid.architecture.Project.read;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The bugs' pages, the marks on their tests, the known issues and the README say the same. */
class KnownIssuesTest {
  private static final List<String> WORST_FIRST =
      List.of("Loss", "Wrong answers", "Crashes and holes", "Stops", "Delays");

  private record Page(String name, String text) {
    String field(String field) {
      return matches("(?m)^- " + field + ": (.+)$", text).findFirst().orElse("");
    }

    boolean isOpen() {
      return field("Status").equals("open");
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private final List<Page> pages =
      Project.bugPages().stream().map(file -> new Page(stem(file), read(file))).toList();

  private final List<Path> tests =
      Project.sources().stream().filter(file -> file.toString().contains("/src/test/")).toList();

  @Test
  void eachPageHasItsHeading() {
    assertThat(pages)
        .isNotEmpty()
        .allMatch(page -> Set.of("open", "fixed", "not a bug").contains(page.field("Status")))
        .allMatch(page -> WORST_FIRST.contains(page.field("Class")))
        .allMatch(page -> !page.field("Found by").isEmpty());
  }

  @Test
  void theOpenBugsAndNoOthersHaveMarkedTests() {
    Set<String> marked =
        tests.stream()
            .flatMap(test -> matches("@KnownBug\\(\\s*(?:value\\s*=\\s*)?\"([^\"]+)\"", read(test)))
            .collect(toSet());
    // OpenBugsIT runs the script of each open bug under a mark.
    Set<String> scripts =
        Project.scriptsOfBugs().stream().map(KnownIssuesTest::stem).collect(toSet());
    assertThat(marked).isSubsetOf(pages.stream().filter(Page::isOpen).map(Page::name).toList());
    assertThat(pages)
        .filteredOn(page -> page.isOpen() && !marked.contains(page.name))
        .filteredOn(page -> !scripts.contains(page.name))
        .allMatch(page -> page.text.contains("\nCannot be tested:"));
  }

  @Test
  void aFixedBugsPageNamesATest() {
    Set<String> classes = tests.stream().map(KnownIssuesTest::stem).collect(toSet());
    assertThat(pages)
        .filteredOn(page -> page.field("Status").equals("fixed"))
        .filteredOn(page -> !page.text.contains("`clients/test`"))
        .allMatch(page -> matches("(\\w+(?:Test|IT))\\b", page.text).anyMatch(classes::contains));
  }

  @Test
  void theReadmeListsTheOpenBugsWorstFirst() {
    String tables = readmeSection();
    List<String> listed = matches("(?m)^\\|.*?journal/bugs/([\\w-]+)\\.md\\)", tables).toList();
    List<Page> open = pages.stream().filter(Page::isOpen).toList();
    assertThat(listed).containsExactlyInAnyOrderElementsOf(open.stream().map(Page::name).toList());
    assertThat(open.stream().sorted(Comparator.comparing(page -> listed.indexOf(page.name))))
        .map(page -> WORST_FIRST.indexOf(page.field("Class")))
        .isSorted();
  }

  private static String readmeSection() {
    String readme = read(Project.file("README.md"));
    return matches("(?s)\n## Known issues\n(.*)", readme).findFirst().orElseThrow();
  }

  private static String stem(Path file) {
    return file.getFileName().toString().replaceFirst("\\.\\w+$", "");
  }
}
