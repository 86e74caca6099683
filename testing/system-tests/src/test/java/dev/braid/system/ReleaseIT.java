package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, away from the checkout. */
class ReleaseIT {
  private static final Path CHECKOUT = Path.of("../..");
  private static final Pattern LINK = Pattern.compile("]\\(([\\w./-]+)[)#]");

  private static Release braid;

  @BeforeAll
  static void unpack(@TempDir Path folder) throws IOException {
    braid = new Release(folder);
  }

  @Test
  void aLinkThatWorksInTheCheckoutWorksInIt() throws IOException {
    List<Path> pages;
    try (Stream<Path> files = Files.walk(braid.folder)) {
      pages =
          files.filter(it -> it.toString().endsWith(".md")).map(braid.folder::relativize).toList();
    }
    assertThat(pages).contains(Path.of("README.md"), Path.of("examples/README.md"));
    for (Path page : pages) {
      assertThat(LINK.matcher(Files.readString(braid.folder.resolve(page))).results())
          .map(link -> page.resolveSibling(link.group(1)))
          .filteredOn(
              it -> Files.exists(CHECKOUT.resolve(it)) && !Files.exists(braid.folder.resolve(it)))
          .as("links in %s", page)
          .isEmpty();
    }
  }

  @Test
  void theDemoAndTheExamplesStart() {
    assertThat(braid.text("demo --help")).contains("flash sale");
    assertThat(braid.fail(2, "example Sale", "")).contains("usage: Sale");
    assertThat(braid.folder.resolve("deploy/helm/roll")).isExecutable();
  }

  @Test
  @Tag("slow")
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void theDemoRunsASale() throws Exception {
    Path output = braid.folder.resolve("demo.txt");
    Process demo =
        braid.command("demo").redirectErrorStream(true).redirectOutput(output.toFile()).start();
    try {
      assertThat(demo.waitFor()).as("%s", Files.readString(output)).isZero();
    } finally {
      demo.destroy();
    }
  }
}
