package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive and bookmarks that each release wrote still work. {@code history.sh} made them. */
@ParameterizedClass
@ValueSource(strings = {"a5a6928b", "fb4bf858", "0.3.0"})
class OldHistoryIT {
  private static final String LIVE = "./braid read payments --json";
  private static final String OFFLINE = LIVE + " --archive archive --offline";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @Parameter private String release;
  @TempDir private Path folder;
  private Release braid;
  private List<String> all;

  @BeforeEach
  void unpack() throws Exception {
    braid = new Release(folder);
    Path sample = Path.of("src", "test", "folders", release + "-history.tar.gz");
    Files.copy(sample, folder.resolve("old.tar.gz"));
    SampleFolders.run(folder, "tar -xzf old.tar.gz && tar -czf nodes.tar.gz node-*/data");
    all = messages("cat all");
    assertThat(all).hasSize(120);
  }

  @Test
  void itsBookmarksGoOnAndSoDoesItsArchive() throws Exception {
    assertThat(messages(OFFLINE)).isEqualTo(all);
    assertThat(messages("cat archive.read; " + OFFLINE + " --bookmark archive.bookmark"))
        .isEqualTo(all);

    cluster.startOn(folder.resolve("nodes.tar.gz"), Map.of());
    braid.environment.put("BRAID_SEEDS", cluster.seeds());
    assertThat(messages("cat cluster.read; " + LIVE + " --bookmark cluster.bookmark"))
        .isEqualTo(all);

    braid.succeed("produce payments --key later", "new\n");
    List<String> more = messages(LIVE);
    assertThat(more).hasSize(121);
    Process copier = braid.command("archive run payments --archive archive").start();
    try {
      Wait.until(() -> assertThat(messages(OFFLINE)).isEqualTo(more));
    } finally {
      copier.destroyForcibly().waitFor();
    }
    assertThat(messages(OFFLINE + " --bookmark archive.bookmark"))
        .singleElement()
        .asString()
        .contains("new");
  }

  /** Format 4 kept no trace of a copy, which has later times and may lack what came before. */
  @Test
  void noReadClaimsASpanOfFormat4() throws Exception {
    boolean isFormat4 = release.equals("a5a6928b");
    cluster.startOn(folder.resolve("nodes.tar.gz"), Map.of());
    braid.environment.put("BRAID_SEEDS", cluster.seeds());
    String last =
        ReadIT.field(braid.shell("cat all"), "time").stream().max(String::compareTo).orElseThrow();
    for (boolean isRaised : List.of(false, true)) {
      if (isRaised) {
        braid.text("cluster upgrade");
      }
      for (String read : List.of(LIVE, OFFLINE)) {
        assertThat(braid.shell(read).err()).contains("\"earlier_expired\":" + isFormat4);
        Release.Ended span = braid.shell(read + " --to " + last);
        assertThat(span.status()).isEqualTo(isFormat4 ? 1 : 0);
        assertThat(span.err()).contains("\"gaps\":" + isFormat4);
        assertThat(span.jsonLines()).hasSizeGreaterThanOrEqualTo(60);
      }
    }
  }

  @Test
  void itsArchiveIsRestoredWithItsGroup() {
    cluster.start(1, Map.of());
    braid.environment.put("BRAID_SEEDS", cluster.seeds());
    braid.text("archive restore payments --archive archive");
    assertThat(messages(LIVE)).isEqualTo(all);
    assertThat(OldFoldersIT.read(cluster, "payments/ledger", 60))
        .map(it -> Integer.parseInt(new String(it.message().value(), UTF_8)))
        .allMatch(value -> value > 60);
  }

  /** The sub-key, value and ID of each line: by sub-key, and within one as they were printed. */
  private List<String> messages(String command) {
    Release.Ended ended = braid.shell(command);
    assertThat(ended.status()).as("%s: %s", command, ended.err()).isZero();
    return ended.jsonLines().stream()
        .sorted(Comparator.comparing(it -> it.path("sub_key").asText()))
        .map(it -> it.path("sub_key") + " " + it.get("value") + " " + it.get("id"))
        .toList();
  }
}
