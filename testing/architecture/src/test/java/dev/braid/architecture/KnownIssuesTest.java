package dev.braid.architecture;

import static dev.braid.architecture.Project.matches;
import static dev.braid.architecture.Project.read;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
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
    assertThat(marked).isSubsetOf(pages.stream().filter(Page::isOpen).map(Page::name).toList());
    assertThat(pages)
        .filteredOn(page -> page.isOpen() && !marked.contains(page.name))
        .allMatch(page -> page.text.contains("\nCannot be tested:"));
  }

  @Test
  void aFixedBugsPageNamesATest() {
    Set<String> classes = tests.stream().map(KnownIssuesTest::stem).collect(toSet());
    assertThat(pages)
        .filteredOn(page -> page.field("Status").equals("fixed"))
        .allMatch(page -> matches("(\\w+(?:Test|IT))\\b", page.text).anyMatch(classes::contains));
  }

  @Test
  void theKnownIssuesListTheOpenBugsWorstFirst() {
    String tables = read(Project.file("docs/known-issues.md"));
    List<String> listed = matches("(?m)^\\|.*?journal/bugs/([\\w-]+)\\.md\\)", tables).toList();
    List<Page> open = pages.stream().filter(Page::isOpen).toList();
    assertThat(listed).containsExactlyInAnyOrderElementsOf(open.stream().map(Page::name).toList());
    assertThat(open.stream().sorted(Comparator.comparing(page -> listed.indexOf(page.name))))
        .map(page -> WORST_FIRST.indexOf(page.field("Class")))
        .isSorted();
  }

  @Test
  void theReadmeNamesEachOpenBugThatIsWorseThanAStop() {
    List<String> worst = WORST_FIRST.subList(0, WORST_FIRST.indexOf("Stops"));
    assertThat(matches("(?m)^- .*?journal/bugs/([\\w-]+)\\.md\\)", readmeSection()))
        .containsExactlyInAnyOrderElementsOf(worst.stream().flatMap(this::openBugs).toList());
  }

  /** The counts are round, so that two fixes on different branches seldom change the same line. */
  @Test
  void theReadmeCountsTheStopsAndTheDelays() {
    for (String kind : List.of("Stops", "Delays")) {
      String count = matches("(?i)about (\\d+) " + kind, readmeSection()).findFirst().orElseThrow();
      assertThat(Long.parseLong(count)).as(kind).isCloseTo(openBugs(kind).count(), within(3L));
    }
  }

  private Stream<String> openBugs(String kind) {
    return pages.stream()
        .filter(page -> page.isOpen() && page.field("Class").equals(kind))
        .map(Page::name);
  }

  private static String readmeSection() {
    String readme = read(Project.file("README.md"));
    return matches("(?s)\n## Known issues\n(.*?)\n## ", readme).findFirst().orElseThrow();
  }

  private static String stem(Path file) {
    return file.getFileName().toString().replaceFirst("\\.\\w+$", "");
  }
}
