package dev.braid.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.server.local.Ports;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every command, as a user would run it, from the release archive. */
class CommandLineIT {
  private static final String NUMBERS =
      IntStream.range(0, 1_000).mapToObj(n -> n + "\n").collect(joining());

  private Release braid;

  @BeforeEach
  void unpack(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    braid = new Release(folder);
  }

  @AfterEach
  void stop() {
    braid.run("cluster down", "");
  }

  @Test
  void aClusterIsRunFromStartToFinish() throws Exception {
    int port = Ports.reserve(4);
    assertThat(braid.text("cluster up --nodes 3 --port " + port)).contains("3 nodes serve");
    Wait.until(() -> assertThat(braid.text("cluster health")).contains("is healthy"));
    topicsAreCreatedAndChanged();
    braid.succeed("produce pay --key merchant-1", NUMBERS);
    lanesAreSplitAndMerged();
    groupsReadAndSeek();
    aGroupPastItsLimitIsStopped();
    hotKeysAreSeen();
    aKeyIsAnnouncedAndReleased();

    assertThat(braid.json("cluster up --nodes 4").get("nodes").asInt()).isEqualTo(4);
    assertThat(braid.text("node drain 1 --wait 90s")).contains("is drained");
    braid.text("node drain 1 --cancel");
    braid.text("node vouch 2 --reason testing");
    assertThat(braid.text("node vouch 1 3 --reason testing")).contains("nodes 1, 3");

    braid.text("cluster down");
    braid.text("cluster up");
    assertThat(braid.text("consume pay --group late --count 2000")).isEqualTo(NUMBERS + NUMBERS);
    braid.text("topic delete pay");
    Wait.until(() -> assertThat(braid.json("topic list")).isEmpty());
    braid.text("cluster down --delete");
    assertThat(braid.folder.resolve(".braid/cluster")).isEmptyDirectory();
  }

  private void topicsAreCreatedAndChanged() {
    braid.text("topic create pay --lanes 1 --retention 7d");
    braid.text("topic alter pay --splitting off --retention-bytes 2GiB --quota 3GiB");
    assertThat(shown("topic list").out()).containsPattern("pay .* 7d or 2.0 GiB +3.0 GiB +off");
  }

  private void lanesAreSplitAndMerged() {
    braid.text("lane split " + awaitOpenLanes(1).getFirst() + " --ways 3");
    List<String> children = awaitOpenLanes(3);
    braid.succeed("produce pay --key merchant-1", NUMBERS);
    braid.text("lane merge " + String.join(" ", children.reversed()));
    String merged = awaitOpenLanes(1).getFirst();
    assertThat(shown("lane tree pay").out()).contains("split 3 ways", "merged into " + merged);
    assertThat(shown("lane tree pay --json").json().get("seals").findValuesAsText("kind"))
        .startsWith("SPLIT")
        .endsWith("MERGE");
  }

  private void aKeyIsAnnouncedAndReleased() {
    braid.text("topic create fair --lanes 1");
    assertThat(braid.fail(1, "key split fair shop --ways 4 --until tonight", ""))
        .contains("a time with its zone");
    braid.text("key split fair shop --ways 4 --until 2h");
    Wait.until(
        () ->
            assertThat(braid.run("topic describe fair", "").out())
                .containsPattern("(?s)ANNOUNCED KEY.* 4 +4 "));
    braid.text("key release fair shop");
    assertThat(shown("topic describe fair --json").json().get("announced")).isEmpty();
    braid.text("topic delete fair --force");
  }

  private void groupsReadAndSeek() {
    String first = braid.text("consume pay --group ledger --count 10");
    awaitLag(1_990);
    assertThat(shown("group describe pay ledger --json").json().findValues("waiting_for"))
        .anyMatch(parents -> !parents.isEmpty());
    assertThat(first + braid.text("consume pay --group ledger --count 1990"))
        .isEqualTo(NUMBERS + NUMBERS);
    awaitLag(0);
    braid.text("group seek pay ledger --to 1h");
    awaitLag(2_000);
    assertThat(shown("group list").out()).containsPattern("ledger +pay +strict +0 +2,000");
    braid.text("group seek pay ledger --to end");
    awaitLag(0);
    assertThat(braid.text("consume pay --group ledger --idle 1s")).isEmpty();
    braid.text("group delete pay ledger");
    assertThat(braid.fail(1, "group describe pay ledger", "")).contains("no group 'ledger'");
  }

  private void aGroupPastItsLimitIsStopped() {
    braid.text("topic create brief --lanes 1 --retention 1s");
    braid.text("consume brief --group reports --idle 1s");
    braid.text("group limit brief reports --max-lag 2s");
    braid.succeed("produce brief --key merchant-1", NUMBERS);
    Wait.until(() -> assertThat(braid.text("group list brief")).containsPattern("overtaken +2s"));
    assertThat(braid.fail(1, "consume brief --group reports --idle 1s", "")).contains("seek it");
    braid.text("group seek brief reports --to end");
    assertThat(braid.text("consume brief --group reports --idle 1s")).isEmpty();
    braid.text("topic delete brief");
  }

  private void hotKeysAreSeen() throws Exception {
    braid.text("topic create sale");
    Process producer = braid.command("produce sale --key busy").start();
    Thread feeder = Thread.ofPlatform().daemon().start(() -> feed(producer));
    try {
      Wait.until(
          () -> assertThat(braid.json("key hot sale").findValuesAsText("key")).contains("busy"));
      Wait.until(() -> assertThat(braid.text("top --count 2")).contains("busy", "sale", "HEAT"));
    } finally {
      feeder.interrupt();
    }
    assertThat(producer.waitFor()).isZero();
    braid.text("topic delete sale --force");
  }

  private static void feed(Process producer) {
    try (Writer lines = producer.outputWriter()) {
      while (true) {
        lines.append(NUMBERS).flush();
        Thread.sleep(200);
      }
    } catch (InterruptedException enough) {
      // Closing its input ends the producer.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void oneNodeServesAloneAndMistakesAreExplained() throws Exception {
    String address = "127.0.0.1:" + Ports.reserve();
    String seeds = " --seeds " + address;
    Path log = braid.folder.resolve("node.log");
    Process node = braid.command("server --listen " + address).redirectError(log.toFile()).start();
    try {
      Wait.until(() -> assertThat(braid.text("cluster health" + seeds)).contains("unreplicated"));
      assertThat(braid.fail(2, "server --listen 127.0.0.1:" + Ports.reserve(), ""))
          .contains("another node is using");
      assertThat(braid.fail(2, "server --data other --listen " + address, ""))
          .contains("cannot listen on " + address);
      assertThat(braid.fail(1, "produce nope" + seeds, "x\n")).contains("nope");
      assertThat(braid.fail(1, "consume nope --group g --json" + seeds, ""))
          .startsWith("{\"error\":")
          .contains("nope");

      braid.text("topic create t" + seeds);
      String good = "{\"key\":\"k\",\"sub_key\":\"o\",\"headers\":{\"h\":\"v\"},\"value\":\"é\"}";
      assertThat(braid.fail(1, "produce t --json" + seeds, good + "\n{oops\n" + good))
          .contains("\"saved\":1", "\"line\":2", "not written");
      assertThat(braid.fail(1, "produce t" + seeds, "x".repeat((1 << 20) + 1)))
          .contains("line 1: not written");
      assertThat(braid.text("consume t --group g --count 1 --json" + seeds))
          .contains(good.substring(1));
      assertThat(braid.json("topic describe t" + seeds).at("/topic/messages").asInt()).isEqualTo(1);

      node.destroy();
      assertThat(node.waitFor()).as(Files.readString(log)).isZero();
    } finally {
      node.destroyForcibly();
    }
    assertThat(braid.fail(2, "server --id 2 --listen " + address, ""))
        .contains("belongs to node 1");
    assertThat(braid.fail(1, "cluster health --timeout 1s" + seeds, "")).contains(address);
  }

  @Test
  void aNodeOfAnotherIdRenamesNothing() throws Exception {
    String address = "127.0.0.1:" + Ports.reserve();
    Path data = braid.folder.resolve("node-1");
    String server = "server --data node-1 --listen " + address;
    Path log = braid.folder.resolve("node.log");
    Process node = braid.command(server).redirectError(log.toFile()).start();
    try {
      Wait.until(
          () ->
              assertThat(braid.text("cluster health --seeds " + address)).contains("unreplicated"));
    } finally {
      node.destroyForcibly().waitFor();
    }
    String[] before = data.toFile().list();

    assertThat(braid.fail(2, server + " --id 2", "")).contains("belongs to node 1");
    assertThat(data.toFile().list()).containsExactlyInAnyOrder(before);
  }

  @Test
  void theArchiveHoldsTheProductAndNoMore() throws Exception {
    // A node rehearses a split in the simulated world, so that one jar is part of the product.
    assertThat(braid.folder.resolve("lib"))
        .isDirectoryNotContaining("regex:.*/[^/]*(bench|braid-sim(?!-world))[^/]*")
        // The Kafka port needs the clients' message classes, but not the benchmark's broker.
        .isDirectoryNotContaining("regex:.*/(?!(braid-kafka|kafka-clients)-\\d)[^/]*kafka[^/]*");
    assertThat(braid.folder.resolve("braid.service")).content().contains("braid server");
    assertThat(braid.text("--version"))
        .matches("braid \\d\\S* \\((.*[0-9a-f]{8}.*|commit unknown)\\)\n");
    assertThat(braid.text("completion")).contains("complete -F", "--retention");
    assertThat(braid.fail(2, "sim", "")).contains("sources");
    assertThat(braid.fail(2, "topic craete", "")).contains("Did you mean");
    assertThat(braid.fail(2, "server --config node.conf --zoen a", ""))
        .contains("--zoen is not a setting");
    assertThat(braid.fail(1, "cluster up --set zoen=a", "")).contains("zoen");
  }

  private List<String> awaitOpenLanes(int count) {
    JsonNode lanes =
        Wait.reading(
            () -> braid.json("topic describe pay").get("lanes"),
            it -> assertThat(it).hasSize(count));
    return lanes.findValuesAsText("lane");
  }

  /** It is run again only while it says itself that it missed a leader. Then it must succeed. */
  private Release.Ended shown(String command) {
    Release.Ended ended =
        Wait.reading(
            () -> braid.run(command, ""),
            it -> assertThat(it.err()).doesNotContain(Snapshot.STALE, Snapshot.UNREPORTED));
    assertThat(ended.status()).as("braid %s: %s", command, ended).isZero();
    return ended;
  }

  private void awaitLag(long messages) {
    Wait.until(
        () -> {
          JsonNode group = braid.json("group describe pay ledger");
          assertThat(group.at("/group/lag_messages").asLong()).as("%s", group).isEqualTo(messages);
        });
  }
}
