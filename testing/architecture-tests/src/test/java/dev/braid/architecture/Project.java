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

/** The other modules, read from the root pom so that a new one is checked from its first commit. */
final class Project {
  private static final Path ROOT = Path.of("..", "..");
  private static final Pattern MODULE = Pattern.compile("<module>(.+)</module>");

  /** The product's classes, without its tests. */
  static final JavaClasses CLASSES =
      new ClassFileImporter().importPaths(inEachModule("target/classes"));

  private Project() {}

  /** Every source file, tests included. */
  static List<Path> sources() {
    return inEachModule("src").stream()
        .flatMap(folder -> under(folder).stream())
        .filter(file -> file.toString().endsWith(".java"))
        .toList();
  }

  private static List<Path> inEachModule(String folder) {
    return MODULE
        .matcher(rootPom())
        .results()
        .map(module -> ROOT.resolve(module.group(1)).resolve(folder))
        .filter(Files::isDirectory)
        .toList();
  }

  private static String rootPom() {
    try {
      return Files.readString(ROOT.resolve("pom.xml"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> under(Path folder) {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
