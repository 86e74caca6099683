package dev.braid.architecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The other modules, found on disk so that a new one is under the rules from its first commit. */
final class Project {
  private static final Path ROOT = Path.of("../..");

  /** The product's classes, without its tests. */
  static final JavaClasses CLASSES =
      new ClassFileImporter().importPaths(inEachModule("target/classes"));

  private Project() {}

  /** Every source file, tests included. */
  static List<Path> sources() {
    return inEachModule("src").stream()
        .flatMap(folder -> under(folder, Integer.MAX_VALUE).stream())
        .filter(file -> file.toString().endsWith(".java"))
        .toList();
  }

  static List<Path> scriptsOfBugs() {
    return under(file("testing/repro"), 2).stream().filter(Files::isExecutable).toList();
  }

  /** The manual's pages, and the references that are kept beside the code. */
  static List<Path> manual() {
    return Stream.of(".", "docs", "bench", "testing", "modules/protocol", "modules/kafka")
        .map(Project::file)
        .flatMap(folder -> under(folder, 1).stream())
        .filter(page -> page.toString().endsWith(".md"))
        .toList();
  }

  static Path file(String name) {
    return ROOT.resolve(name);
  }

  static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Stream<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1));
  }

  private static List<Path> inEachModule(String folder) {
    return under(ROOT, 2).stream()
        .filter(module -> Files.exists(module.resolve("pom.xml")))
        .map(module -> module.resolve(folder))
        .filter(Files::isDirectory)
        .toList();
  }

  private static List<Path> under(Path folder, int depth) {
    try (Stream<Path> paths = Files.walk(folder, depth)) {
      return paths.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
