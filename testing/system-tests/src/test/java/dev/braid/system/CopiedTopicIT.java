package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What a topic is like after a switch, and after a restore. */
@Tag("slow")
@Timeout(600)
class CopiedTopicIT {
  private static final String LOOKALIKE = "mirror-20270109";

  @RegisterExtension final TestCluster east = new TestCluster();
  @RegisterExtension final TestCluster west = new TestCluster();
  @TempDir Path folder;

  private final List<Process> copiers = new ArrayList<>();
  private Release release;
  private String sites;

  @BeforeEach
  void start() throws IOException {
    release = new Release(folder);
    east.start(1, Map.of());
    west.start(1, Map.of());
    sites = " --timeout 60s --from %s --to %s".formatted(east.seeds(), west.seeds());
    east.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    east.admin.ensureCopiers("pay", LOOKALIKE); // The request of an older worker.
    startCopier("mirror run pay" + sites, "mirroring pay");
    startCopier("archive run pay --archive east" + at(east), "archiving pay");
  }

  @AfterEach
  void stop() {
    copiers.forEach(it -> it.destroyForcibly().onExit().join());
  }

  @Test
  void noReadClaimsASpanThatEndsBeforeACopyAndNoGroupIsLeftOut() throws IOException {
    release.succeed("produce pay --key shop" + at(east), "copied\n");
    String first = awaitTimes("pay --offline --archive east", 1).getFirst();
    String end = Instant.parse(first).plusMillis(1).toString();
    assertPartial(west.admin.cluster().topics().getFirst().name() + at(west), end);
    release.succeed("archive restore pay --archive east --as back" + at(west), "");
    assertPartial("back" + at(west), end);

    release.succeed("mirror switch pay --wait 80s" + sites, "");
    release.succeed("produce pay --key shop" + at(west), "own\n");
    startCopier("archive run pay --archive west" + at(west), "archiving pay");
    for (String place : List.of("pay" + at(west), "pay --offline --archive west")) {
      List<String> times = awaitTimes(place, 2);
      assertPartial(place, times.getFirst());
      Release.Ended whole = release.succeed("read " + place + " --json --to " + times.get(1), "");
      assertThat(ReadIT.field(whole, "value")).containsExactly("copied");
      assertThat(whole.err()).contains("\"gaps\":false");
    }
    for (String topic : List.of("back", "pay")) {
      String consume = "consume " + topic + " --json --count 1 --group " + LOOKALIKE + at(west);
      assertThat(west.snapshot().group(topic, LOOKALIKE).settings().strict()).isFalse();
      assertThat(ReadIT.field(release.succeed(consume, ""), "value")).containsExactly("copied");
    }
  }

  @Test
  void anEmptyCopyClaimsNothingThatItsSourceSaved() throws IOException {
    copiers.getFirst().destroyForcibly().onExit().join();
    release.succeed("produce pay --key shop" + at(east), "lost\n");
    Instant saved = Instant.parse(awaitTimes("pay --offline --archive east", 1).getFirst());
    assertThat(release.succeed("read pay" + at(east), "").err()).contains("topic's beginning");
    assertClaimsOnlyAfter(saved, west.admin.cluster().topics().getFirst().name() + at(west));
    release.succeed("archive restore pay --archive east --as back --at 0" + at(west), "");
    release.succeed("mirror promote pay --force" + at(west), "");
    startCopier("archive run pay --archive west" + at(west), "archiving pay");

    assertClaimsOnlyAfter(saved, "back" + at(west));
    assertClaimsOnlyAfter(saved, "pay --key shop --bookmark place" + at(west));
    assertClaimsOnlyAfter(saved, "pay --archive west" + at(west));
    assertClaimsOnlyAfter(saved, "pay --offline --archive west");
  }

  private void assertClaimsOnlyAfter(Instant saved, String place) {
    Release.Ended read = release.succeed("read " + place + " --json", "");
    assertThat(ReadIT.field(read, "value")).isEmpty();
    assertThat(read.err()).contains("\"earlier_expired\":true");
    String from = read.err().replaceFirst("(?s).*\"from\":\"([^\"]+)\".*", "$1");
    assertThat(Instant.parse(from)).isAfter(saved);
  }

  private void assertPartial(String place, String end) {
    assertThat(release.fail(1, "read " + place + " --json --to " + end, ""))
        .contains("\"gaps\":true");
  }

  private List<String> awaitTimes(String place, int count) {
    Wait.until(() -> assertThat(timesIn(place)).hasSize(count));
    return timesIn(place);
  }

  private List<String> timesIn(String place) {
    return ReadIT.field(release.succeed("read " + place + " --json", ""), "time");
  }

  private void startCopier(String words, String started) throws IOException {
    Path log = folder.resolve("copier-" + copiers.size());
    copiers.add(
        release.command(words).redirectErrorStream(true).redirectOutput(log.toFile()).start());
    Wait.until(() -> assertThat(log).content().contains(started));
  }

  private static String at(TestCluster site) {
    return " --timeout 60s --seeds " + site.seeds();
  }
}
