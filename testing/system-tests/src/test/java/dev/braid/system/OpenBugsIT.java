package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the script in {@code testing/repro} of each bug whose page is open. A script that cannot set
 * up fails its test. {@code -Dbraid.bugs=REGEX} chooses among them.
 */
@Tag("slow")
class OpenBugsIT {
  private static final Path ROOT = Path.of("..", "..");
  private static final Path SCRIPTS = ROOT.resolve("testing/repro");

  static List<String> openBugs() throws IOException {
    List<String> open = new ArrayList<>();
    try (Stream<Path> files = Files.walk(SCRIPTS)) {
      for (Path script : files.filter(Files::isExecutable).sorted().toList()) {
        String bug = script.getFileName().toString().replaceFirst("\\.\\w+$", "");
        Path page = ROOT.resolve("journal/bugs/" + bug + ".md");
        if (bug.matches(System.getProperty("braid.bugs", ".*"))
            && Files.exists(page)
            && Files.readAllLines(page).contains("- Status: open")) {
          open.add(bug);
        }
      }
    }
    return open;
  }

  @ParameterizedTest
  @MethodSource("openBugs")
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  @KnownBug(
      value = KnownBug.OF_EACH_CASE,
      failure = "1 show their bug",
      sometimes = true,
      cases = {
        "check-misses-its-times",
        "client-reaches-the-original",
        "late-log-takes-no-lanes-back",
        "parked-sub-keys-slow-a-split",
        "replay-crawls-after-a-merge"
      })
  @KnownBug(value = KnownBug.OF_EACH_CASE, failure = "1 show their bug")
  void braidIsRight(String bug) throws Exception {
    assertRight(bug);
  }

  /**
   * In a copy, since the checkout's {@code braid} would rebuild jars that other tests are using.
   */
  static void assertRight(String bug) throws Exception {
    Process run =
        new ProcessBuilder(ROOT.resolve(".ci/apart").toString(), "testing/repro/run", ".", bug)
            .redirectErrorStream(true)
            .start();
    String said = run.inputReader().readAllAsString();
    assertThat(run.waitFor()).as("%s", said).isZero();
  }
}
