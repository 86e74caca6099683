package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A reproduction in {@code src/test/scripts}, whose opening comment tells its story. It ends with 0
 * if the promise held, and 1 if it broke. Otherwise it could not tell, as when it needs root and
 * lacks it. The test is then skipped, which CI rejects even if the test is marked as a known bug.
 */
final class Script {
  /** Longer than any script takes. A test's own timeout must be longer still. */
  private static final int LIMIT_MINUTES = 12;

  /** Above what {@link Ports} reserves, and what Linux gives to outgoing connections. */
  private static final int FIRST_PORT = 61_000;

  /**
   * Twenty for nodes. The consoles of other scripts, 1,000 higher than theirs, fall in the rest.
   */
  private static final int PORTS_EACH = 35;

  private static final Path FOLDER = Path.of("src", "test", "scripts").toAbsolutePath();

  private Script() {}

  /** The first of a script's ports, which no other test can have. */
  private static int portOf(String name) throws IOException {
    try (Stream<Path> files = Files.list(FOLDER)) {
      List<Path> scripts = files.filter(it -> it.toString().endsWith(".sh")).sorted().toList();
      return FIRST_PORT + PORTS_EACH * scripts.indexOf(FOLDER.resolve(name + ".sh"));
    }
  }

  /** Runs one case against the release, unpacked in this folder. */
  static void passes(String name, String which, Path folder) throws Exception {
    passesOn(new Release(folder).folder, name, which, folder);
  }

  /** Runs one case against the {@code braid} command in {@code home}. */
  static void passesOn(Path home, String name, String which, Path folder)
      throws IOException, InterruptedException {
    Path script = FOLDER.resolve(name + ".sh");
    Path output = folder.resolve("output");
    ProcessBuilder builder =
        new ProcessBuilder(script.toString(), home.toString(), which)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("PORT", Integer.toString(portOf(name)));
    Process process = builder.start();
    try {
      boolean ended = process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES);
      String said = Files.readString(output);
      assumeTrue(ended && process.exitValue() <= 1, () -> name + " could not tell:\n" + said);
      assertThat(process.exitValue()).as("%s %s:%n%s", name, which, said).isZero();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroy();
    }
  }
}
