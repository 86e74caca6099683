package dev.braid.architecture;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes the manual's known issues, and the README's, from the bugs' pages. It uses only the JDK,
 * so that {@code testing/list-bugs} can run it without a build.
 */
final class KnownIssues {
  static final List<String> WORST_FIRST =
      List.of("Loss", "Wrong answers", "Crashes and holes", "Stops", "Delays");
  static final String PAGE = "docs/known-issues.md";
  static final String README = "README.md";

  /** The README gives each of these bugs a line, and only counts the others. */
  private static final List<String> GRAVE = WORST_FIRST.subList(0, 2);

  /** The README's last section begins here, and is generated whole. */
  private static final String SECTION = "\n## Known issues\n";

  private static final String NOTICE =
      "<!-- Written by testing/list-bugs from journal/bugs. Edit the pages there. -->\n";

  private static final String INTRODUCTION =
      """

      These are the open bugs, worst first. Where one breaks [a promise](guarantees.md), the promise stands.
      Each links to its cause, and has a test that shows it if one machine can. Every fresh review has found more, so the list is surely incomplete.

      The last column says *tried* if a fix was built and failed or did more harm, and *argued* if the page argues that none is possible or safe. Otherwise a fix may well exist.
      """;

  /** A page of {@code journal/bugs}. */
  record Bug(String name, String text) {
    /** The value of a line of the page's heading, or "" if it has no such line. */
    String field(String field) {
      String heading = text.split("\n## ", 2)[0];
      Matcher line = Pattern.compile("(?m)^- " + field + ": (.+)$").matcher(heading);
      return line.find() ? line.group(1) : "";
    }

    boolean isOpen() {
      return field("Status").equals("open");
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private final Path root;
  private final List<Bug> bugs = new ArrayList<>();

  KnownIssues(Path root) throws IOException {
    this.root = root;
    try (Stream<Path> files = Files.list(root.resolve("journal/bugs"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String name = file.getFileName().toString().replaceFirst("\\.\\w+$", "");
        if (!name.equals("README")) {
          bugs.add(new Bug(name, Files.readString(file)));
        }
      }
    }
    bugs.sort(Comparator.comparing(Bug::name));
  }

  /** Takes the root of the checkout. */
  public static void main(String[] args) throws IOException {
    Path root = Path.of(args[0]);
    KnownIssues issues = new KnownIssues(root);
    Files.writeString(root.resolve(PAGE), issues.page());
    Files.writeString(root.resolve(README), issues.readme());
  }

  List<Bug> bugs() {
    return List.copyOf(bugs);
  }

  String page() {
    return "# Known issues\n\n"
        + NOTICE
        + INTRODUCTION
        + withOpenBugs().map(this::table).collect(joining());
  }

  /** The README as it stands, but for its last section. */
  String readme() throws IOException {
    String before = Files.readString(root.resolve(README)).split(SECTION, 2)[0];
    String lines =
        GRAVE.stream()
            .flatMap(kind -> open(kind).stream())
            .map(bug -> "- " + link(bug, "") + ": " + bug.field("Summary") + ".\n")
            .collect(joining());
    String counts =
        withOpenBugs()
            .filter(kind -> !GRAVE.contains(kind))
            .map(kind -> open(kind).size() + " " + kind.toLowerCase(Locale.ROOT))
            .collect(joining(", "));
    return (before + SECTION + "\n" + NOTICE)
        + (lines.isEmpty() ? "" : "\n**These can lose messages or give a wrong answer:**\n\n")
        + lines
        + ("\n[The whole list](" + PAGE + ") has the other open bugs: ")
        + (counts.isEmpty() ? "none" : counts)
        + ". Every fresh review has found more.\n";
  }

  private String table(String kind) {
    return "\n## "
        + kind
        + "\n\n| bug | what happens | a fix |\n| --- | --- | --- |\n"
        + open(kind).stream().map(KnownIssues::row).collect(joining());
  }

  private static String row(Bug bug) {
    return "| %s | %s | %s |\n".formatted(link(bug, "../"), bug.field("Summary"), bug.field("Fix"));
  }

  private static String link(Bug bug, String toRoot) {
    return "[" + bug.name() + "](" + toRoot + "journal/bugs/" + bug.name() + ".md)";
  }

  private Stream<String> withOpenBugs() {
    return WORST_FIRST.stream().filter(kind -> !open(kind).isEmpty());
  }

  private List<Bug> open(String kind) {
    return bugs.stream().filter(bug -> bug.isOpen() && bug.field("Class").equals(kind)).toList();
  }
}
