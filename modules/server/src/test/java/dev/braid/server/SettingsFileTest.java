package dev.braid.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file means what its writer meant, or is refused by line. */
class SettingsFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "zone = z0  # rack 1",
        "zone=z0\t#it's \"rack\" 1; C:\\",
        "zone = \"z0\"",
        "zone = 'z0'  # 'rack' 1",
        "zone: z0",
        "zone\u00a0=\u00a0z0\u00a0",
        "\ufeffzone = z0",
        "\ufeff# Node 1\r\n\r\n  zone = z0 \r\n",
        "; id = 7\rzone = z0\r"
      })
  void commentsQuotesAndMarksAreNoPartOfAValue(String text) throws IOException {
    assertThat(read(text, UTF_8).broker().self().zone()).isEqualTo("z0");
  }

  @Test
  void aValueKeepsWhatBelongsToIt() throws IOException {
    assertThat(read("data = \"/a #1; b\" # disk", UTF_8).data()).hasToString("/a #1; b");
    assertThat(read("data = /o'hare/my disk # 1", UTF_8).data()).hasToString("/o'hare/my disk");
    assertThat(read("seeds = a:1, [::1]:2 # two", UTF_8).broker().seeds()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "zone = z0# rack 1",
        "zone = z0 ; rack 1",
        "zone = z0;",
        "zone = z0 (rack 1)",
        "zone = \"z0",
        "zone = z0'",
        "zone = \"z0\" rack",
        "zone = \u201cz0\u201d",
        "zone = z0\u200b",
        "zone = ${ZONE}",
        "zone = # none",
        "zone = \"\"",
        "data = /var/lib/braid // the NVMe",
        "seeds = a:1,\\",
        "seeds = \"a:1\",\"b:1\"",
        "seeds = a:1 b:1",
        "config = other.conf",
        "[node]",
        "id = 1",
        "id = 2"
      })
  void whatIsAmbiguousOrRepeatedIsRefusedByLine(String line) {
    assertThatThrownBy(() -> read("id = 1\n\n" + line, UTF_8))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("node.conf, line 3");
  }

  @Test
  void anotherEncodingMattersOnlyOutsideComments() throws IOException {
    assertThat(read("zone = a # Z\u00fcrich", ISO_8859_1).broker().self().zone()).isEqualTo("a");
    assertThatThrownBy(() -> read("zone = Z\u00fcrich", ISO_8859_1))
        .hasMessageContainingAll("line 1", "UTF-8");
    assertThatThrownBy(() -> read("zone = a", UTF_16)).hasMessageContaining("save it as UTF-8");
  }

  /** An earlier release made such a folder, and kept the node's messages in it. */
  @Test
  void aFolderThatIsNamedWithItsCommentIsNotLeftBehind() throws IOException {
    Path named = Files.createDirectory(folder.resolve("data  # the NVMe"));
    assertThatThrownBy(() -> read("data = " + named, UTF_8))
        .hasMessageContainingAll("line 1", "move it");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z0 # rack 1", "\"z0\""})
  void aVariableThatKeptItsCommentOrQuotesIsRefused(String zone) {
    assertThatThrownBy(() -> ServerSettings.read(List.of(), Map.of("BRAID_ZONE", zone)))
        .hasMessageContaining("BRAID_ZONE");
  }

  private ServerSettings read(String text, Charset encoding) throws IOException {
    Path file = Files.writeString(folder.resolve("node.conf"), text, encoding);
    return ServerSettings.read(List.of("--config=" + file), Map.of());
  }
}
