package dev.braid.architecture;

import static dev.braid.architecture.KnownIssues.WORST_FIRST;
import static dev.braid.architecture.Project.matches;
import static dev.braid.architecture.Project.read;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.architecture.KnownIssues.Bug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The bugs' pages, the marks on their tests, the known issues and the README say the same. */
class KnownIssuesTest {
  private static final String STALE = "stale: run testing/list-bugs";

  private final KnownIssues issues;
  private final List<Bug> pages;

  private final List<Path> tests =
      Project.sources().stream().filter(file -> file.toString().contains("/src/test/")).toList();

  KnownIssuesTest() throws IOException {
    issues = new KnownIssues(Project.file("."));
    pages = issues.bugs();
  }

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
    assertThat(marked).isSubsetOf(pages.stream().filter(Bug::isOpen).map(Bug::name).toList());
    assertThat(pages)
        .filteredOn(page -> page.isOpen() && !marked.contains(page.name()))
        .filteredOn(page -> !scripts.contains(page.name()))
        .allMatch(page -> page.text().contains("\nCannot be tested:"));
  }

  @Test
  void aFixedBugsPageNamesATest() {
    Set<String> classes = tests.stream().map(KnownIssuesTest::stem).collect(toSet());
    assertThat(pages)
        .filteredOn(page -> page.field("Status").equals("fixed"))
        .filteredOn(page -> !page.text().contains("`clients/test`"))
        .allMatch(page -> matches("(\\w+(?:Test|IT))\\b", page.text()).anyMatch(classes::contains));
  }

  @Test
  void anOpenBugHasASummaryThatFitsATable() {
    assertThat(pages)
        .filteredOn(Bug::isOpen)
        .allMatch(page -> page.field("Summary").matches("[^|\\[]*[^|\\[.]"), "has a plain summary")
        .allMatch(page -> Set.of("", "tried", "argued").contains(page.field("Fix")));
  }

  @Test
  void theListAndTheReadmeAreUpToDate() throws IOException {
    assertThat(read(Project.file(KnownIssues.PAGE))).as(STALE).isEqualTo(issues.page());
    assertThat(read(Project.file(KnownIssues.README))).as(STALE).isEqualTo(issues.readme());
  }

  @Test
  void theListHasTheOpenBugsWorstFirst() {
    String tables = read(Project.file(KnownIssues.PAGE));
    List<String> listed = matches("(?m)^\\|.*?journal/bugs/([\\w-]+)\\.md\\)", tables).toList();
    List<Bug> open = pages.stream().filter(Bug::isOpen).toList();
    assertThat(listed).containsExactlyInAnyOrderElementsOf(open.stream().map(Bug::name).toList());
    assertThat(open.stream().sorted(Comparator.comparingInt(page -> listed.indexOf(page.name()))))
        .map(page -> WORST_FIRST.indexOf(page.field("Class")))
        .isSorted();
  }

  @Test
  void theReadmeNamesEachLossAndWrongAnswerAndCountsTheRest() {
    String readme = read(Project.file(KnownIssues.README));
    String section = matches("(?s)\n## Known issues\n(.*)", readme).findFirst().orElseThrow();
    List<Bug> open = pages.stream().filter(Bug::isOpen).toList();
    List<String> grave =
        open.stream()
            .filter(page -> Set.of("Loss", "Wrong answers").contains(page.field("Class")))
            .map(Bug::name)
            .toList();
    assertThat(matches("(?m)^- .*?journal/bugs/([\\w-]+)\\.md\\)", section))
        .containsExactlyInAnyOrderElementsOf(grave);
    String counts = matches("other open bugs: (.*)", section).findFirst().orElseThrow();
    assertThat(matches("(\\d+)", counts).mapToInt(Integer::parseInt).sum())
        .isEqualTo(open.size() - grave.size());
  }

  private static String stem(Path file) {
    return file.getFileName().toString().replaceFirst("\\.\\w+$", "");
  }
}
