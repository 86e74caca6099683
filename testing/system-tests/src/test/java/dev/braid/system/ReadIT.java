package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.Trace;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code braid read}, on what a running cluster holds. */
class ReadIT {
  private static final Query ORDER =
      new Query(Optional.of("shop"), Optional.of("order"), 0, Long.MAX_VALUE);

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  @Test
  void itFindsAnOrderAcrossSealsAndTimesAndGoesOnFromABookmark() throws IOException {
    cluster.start(1, Map.of());
    Release release = new Release(folder);
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    send("order", 0, 2);
    send("another", 0, 40_000);
    send("order", 2, 4);
    cluster.admin.splitLane(cluster.admin.cluster().lanes().getFirst().id(), 2);
    send("order", 4, 6);
    String read = "read pay --json --key shop --sub-key order --seeds " + cluster.seeds();

    Release.Ended all = release.succeed(read, "");
    assertThat(field(all, "value")).containsExactly("0", "1", "2", "3", "4", "5");
    assertThat(all.err()).contains("\"finished\":true", "\"earlier_expired\":false");
    String third = field(all, "time").get(2);
    assertThat(field(release.succeed(read + " --to " + third, ""), "value"))
        .containsExactly("0", "1");

    String resumed = read + " --bookmark place --from " + third;
    assertThat(field(release.succeed(resumed + " --count 1", ""), "value")).containsExactly("2");
    assertThat(field(release.succeed(resumed, ""), "value")).containsExactly("3", "4", "5");
    send("order", 6, 7);
    assertThat(field(release.succeed(resumed, ""), "value")).containsExactly("6");

    assertThat(release.fail(1, read + " --bookmark place", "")).contains("another read");
    assertThat(release.fail(1, read + " --bookmark braid", "")).contains("not a bookmark");
    assertThat(release.text("read pay --seeds " + cluster.seeds()).lines()).hasSize(40_007);
    assertThat(cluster.admin.cluster().groups()).isEmpty();
    assertNoTimeAfterItsStartIsClaimed(release);
  }

  /** A full pipe holds the read up until its end has passed. */
  private void assertNoTimeAfterItsStartIsClaimed(Release release) throws IOException {
    Instant end = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 5);
    String read = "read pay --to " + end + " --seeds " + cluster.seeds();
    Path summary = folder.resolve("summary");
    Process slow = release.command(read).redirectError(summary.toFile()).start();
    long printed;
    try (BufferedReader lines = slow.inputReader()) {
      assertThat(lines.readLine()).isNotNull();
      send("order", 7, 8);
      Wait.until(() -> assertThat(Instant.now()).isAfter(end));
      printed = 1 + lines.lines().count();
    }
    assertThat(slow.onExit().join().exitValue()).isZero();
    if (!Files.readString(summary).contains("until this read began")) {
      assertThat(release.text(read).lines().count()).isEqualTo(printed);
    }
  }

  @Test
  void itSaysWhatRetentionHasDropped() throws IOException {
    cluster.start(1, Map.of());
    Release release = new Release(folder);
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    send("order", 0, 3);
    String read = "read pay --seeds " + cluster.seeds();
    assertThat(release.text(read + " --bookmark place --count 1")).endsWith("\tshop\torder\t0\n");
    cluster.admin.alterTopic("pay", TopicSettings.DEFAULT.withRetention(Duration.ofMillis(1)));
    Wait.until(
        () -> assertThat(new LiveLanes(cluster.admin, "pay", ORDER).droppedMillis()).isPositive());
    Wait.until(
        () -> assertThat(Trace.of(cluster.admin, "pay", ORDER, Wait.LIMIT).messages()).isEmpty());
    cluster.admin.alterTopic("pay", TopicSettings.DEFAULT);
    try (Producer producer = cluster.braid.producer("pay")) {
      producer
          .send(
              new Message("shop", "order", Map.of("h", "a\tb".getBytes(UTF_8)), new byte[] {0, -1}))
          .join();
    }

    assertThat(release.fail(1, read + " --bookmark place", ""))
        .contains("missing: lane", "offsets 1 to 2", "0x00ff");
    Release.Ended fresh = release.succeed(read, "");
    assertThat(fresh.out()).endsWith("\tshop\torder\t0x00ff\th=a\\tb\n").hasLineCount(1);
    assertThat(fresh.err()).contains("may have expired").doesNotContain("beginning");
    Trace trace = Trace.of(cluster.admin, "pay", ORDER, Wait.LIMIT);
    assertThat(trace.droppedMillis()).isPositive();
    assertThat(trace.messages()).extracting(Trace.Step::preview).containsExactly("0x00ff");
    assertThat(trace.messages().getFirst().headers())
        .containsExactly(new Trace.Header("h", "a\\tb"));
  }

  private void send(String subKey, int from, int to) {
    try (Producer producer =
        cluster.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      IntStream.range(from, to)
          .mapToObj(
              i -> producer.send(Message.of("shop", subKey, Integer.toString(i).getBytes(UTF_8))))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** Of each line of JSON. */
  static List<String> field(Release.Ended ended, String name) {
    return ended
        .out()
        .lines()
        .map(line -> new Release.Ended(0, line, "").json().get(name).asText())
        .toList();
  }
}
