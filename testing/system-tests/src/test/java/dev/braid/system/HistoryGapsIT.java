package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.archive.write.LateBatches;
import dev.braid.client.BraidException;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Problem;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A read, a restore and a switch give what they claim, while retention drops lanes. */
@Tag("slow")
class HistoryGapsIT {
  private static final TopicSettings KEPT = TopicSettings.DEFAULT.withSplitting(false);
  private static final TopicSettings BRIEF = KEPT.withRetention(Duration.ofMillis(1));
  private static final String READ = "read pay --json --bookmark place";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @RegisterExtension final TestCluster west = new TestCluster();
  @TempDir Path folder;

  private final List<Process> processes = new ArrayList<>();
  private Release release;

  @BeforeEach
  void startCluster() throws IOException {
    release = new Release(folder);
    cluster.start(1, Map.of("producer-window-millis", "10000")); // Lanes are retired after this.
    release.environment.put("BRAID_SEEDS", cluster.seeds());
    cluster.admin.createTopic("pay", 1, KEPT);
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(it -> it.destroyForcibly().onExit().join());
  }

  @Test
  void aBookmarkReportsRetiredLanesOnlyIfItMissedTheirMessages() {
    send("1");
    assertThat(values("read pay --json --bookmark behind")).containsExactly("1");
    send("2");
    assertThat(values(READ)).containsExactly("1", "2");
    splitAll();
    splitAll();
    retire();
    send("3");

    assertThat(values(READ)).containsExactly("3");
    assertThat(release.fail(1, "read pay --json --bookmark behind", "")).contains("offsets 1 to 1");
  }

  @Test
  void aReadIsRefusedByAnArchiveThatCannotGoOnFromItsPlace() throws IOException {
    archive("store");
    send("1");
    Wait.until(() -> assertThat(values("read pay --json --offline --archive store")).hasSize(1));
    stopProcesses();
    assertThat(release.shell("cp -a store copy").status()).isZero();
    archive("store");
    archive("another");
    splitAll();
    send("2");
    splitAll();
    retire();
    send("3");

    assertThat(release.fail(1, READ + " --archive copy", "")).contains("old copy");
    assertThat(release.fail(1, READ + " --archive another", "")).contains("another archive");
    assertThat(values(READ + " --archive store")).containsExactly("2", "3");

    String late = "read pay --json --bookmark late";
    assertThat(values(late)).containsExactly("3");
    assertThat(release.fail(1, late + " --archive store", ""))
        .contains("without the archive")
        .doesNotContain("\"value\"");
  }

  /** The archive begins after an expiry, whose time does not tell these two bookmarks apart. */
  @Test
  void aLaterArchiveRefusesOnlyABookmarkThatHasMissedMessages() throws IOException {
    String behind = "read pay --json --key shop --bookmark behind";
    send("1");
    assertThat(values(behind)).containsExactly("1");
    send("2");
    assertThat(values(READ + " --key shop")).containsExactly("1", "2");
    cluster.admin.alterTopic("pay", BRIEF);
    Wait.until(() -> assertThat(values("read pay --json")).isEmpty());
    cluster.admin.alterTopic("pay", KEPT);
    archive("store");

    assertThat(release.fail(1, behind + " --archive store", "")).contains("may have expired");
    for (String next : List.of("3", "4")) {
      send(next);
      assertThat(values(READ + " --key shop --archive store")).containsExactly(next);
    }
  }

  @Test
  void aSlowReadGetsWhatExpiresMeanwhileFromTheArchive() throws IOException {
    archive("store");
    send("x".repeat(500_000)); // It fills the pipe.
    Wait.until(() -> assertThat(values("read pay --json --offline --archive store")).hasSize(1));
    stopProcesses();
    send("late");
    Process read = release.command(READ + " --archive store").start();
    processes.add(read);
    try (BufferedReader lines = read.inputReader()) {
      assertThat(lines.read()).isPositive();
      archive("store");
      cluster.admin.alterTopic("pay", BRIEF);
      Wait.until(() -> assertThat(release.run("read pay", "").err()).contains("Read 0 messages"));
      assertThat(lines.lines().skip(1)).singleElement().asString().contains("late");
    }
    assertThat(read.onExit().join().exitValue()).isZero();
  }

  @Test
  void aReadClaimsNoTimeThatTheLogsHaveYetToReach() {
    assumeTrue(release.shell("command -v faketime").status() == 0, "faketime is not installed");
    send("1");
    String ahead = "faketime --exclude-monotonic -f +1d ./braid read pay ";
    String until =
        release.shell(ahead + "--to 1h").err().replaceFirst("(?s).* until (\\S+Z).*", "$1");
    assertThat(Instant.parse(until)).isBefore(Instant.now().plus(Duration.ofHours(1)));
    assertThat(release.shell(ahead + "--from 1h").err()).contains("no span");
  }

  @Test
  void aBookmarkOfFormat4IsRead() throws IOException {
    Files.write(
        folder.resolve("place"),
        HexFormat.of()
            .parseHex(
                "e5a82d9b0a067061790c2d2d66726f6d12626567696e6e696e67082d2d746f06656e640000000000feffffffffffffffff0100000000"));
    send("1");
    assertThat(values(READ)).containsExactly("1");
  }

  @Test
  void aGroupThatWasSoughtToATimeStartsThereAfterARestoreAndASwitch() throws IOException {
    cluster.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters("pay", "ledger", "dead", 3);
    cluster.admin.alterTopic("dead", KEPT);
    send("old");
    send("new");
    String time = ReadIT.field(release.succeed(READ, ""), "time").getLast();
    cluster.admin.seekGroup("pay", "ledger", Instant.parse(time).toEpochMilli());
    archive("store");
    String sites = mirror();
    release.succeed("mirror switch pay --wait 80s" + sites, "");

    String consume = " --group ledger --json --count 1";
    assertThat(values("consume pay --seeds " + west.seeds() + consume)).containsExactly("new");
    assertThat(release.succeed("archive restore pay --archive store --as again", "").err())
        .contains("without dead letters");
    assertThat(values("consume again" + consume)).containsExactly("new");
  }

  @Test
  void aGroupThatWasMadeAgainWhileTheMirrorWasDownIsReplaced() throws IOException {
    switchAfterMakingAGroupAgain(() -> cluster.admin.setDeadLetters("pay", "fraud", "other", 5));
    int other = west.admin.cluster().topic("other").orElseThrow().id();
    assertThat(west.admin.cluster().groups())
        .singleElement()
        .matches(it -> it.hasDeadLettersIn(other));
  }

  @Test
  void aGroupThatWasMadeAgainWithoutDeadLettersHasNoneAfterASwitch() throws IOException {
    switchAfterMakingAGroupAgain(() -> {});
    assertThat(west.snapshot().group("pay", "fraud").deadLetters()).isEmpty();
  }

  private void switchAfterMakingAGroupAgain(Runnable alter) throws IOException {
    cluster.admin.ensureGroup("pay", "fraud", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters("pay", "fraud", "dead", 3);
    String sites = mirror();
    Wait.until(() -> assertThat(west.admin.cluster().topic("dead")).isPresent());
    stopProcesses();
    cluster.admin.deleteGroup("pay", "fraud");
    cluster.admin.ensureGroup("pay", "fraud", GroupSettings.DEFAULT);
    alter.run();
    start("mirror run pay" + sites, "mirroring pay");

    release.succeed("mirror switch pay --wait 80s" + sites, "");
  }

  @Test
  void aCopierThatWakesWithARetiredLanesFirstBatchDropsIt() {
    send("1");
    var batch = List.of(new SlicePages(1, openLanes().getFirst().id(), Range.ALL, 0, 1, List.of()));
    LateBatches.refuse(cluster.admin, batch);
    splitAll();
    retire();
    assertThatThrownBy(() -> LateBatches.refuse(cluster.admin, batch))
        .isInstanceOfSatisfying(
            BraidException.class, it -> assertThat(it.code()).isEqualTo(Problem.Code.OVERTAKEN));
  }

  @Test
  void noWorkerMakesAGroupThatPassesForAMirrors() {
    assertThat(release.fail(1, "consume pay --group mirror-20270109 --relaxed --idle 1s", ""))
        .contains("another name");
    assertThat(cluster.admin.cluster().groups()).isEmpty();
  }

  private void splitAll() {
    openLanes().forEach(it -> cluster.admin.splitLane(it.id(), 2));
  }

  private List<LaneInfo> openLanes() {
    var view = cluster.admin.cluster();
    return view.openLanes(view.topic("pay").orElseThrow().id());
  }

  private void retire() {
    cluster.admin.alterTopic("pay", BRIEF);
    Wait.until(
        () ->
            assertThat(cluster.admin.cluster().only(it -> it.name().equals("pay")).lanes())
                .hasSameSizeAs(openLanes()));
    cluster.admin.alterTopic("pay", KEPT);
  }

  private List<String> values(String command) {
    return ReadIT.field(release.succeed(command, ""), "value");
  }

  private void send(String value) {
    try (Producer producer =
        cluster.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      producer.send(Message.of("shop", "order", value.getBytes(UTF_8))).join();
    }
  }

  /** Returns the options that name both sites. */
  private String mirror() throws IOException {
    west.start(1, Map.of());
    String sites = " --timeout 60s --from %s --to %s".formatted(cluster.seeds(), west.seeds());
    start("mirror run pay" + sites, "mirroring pay");
    return sites;
  }

  private void archive(String place) throws IOException {
    start("archive run pay --timeout 60s --archive " + place, "INFO archiving pay");
  }

  private void start(String command, String started) throws IOException {
    Path log = folder.resolve("copier" + processes.size());
    processes.add(
        release.command(command).redirectErrorStream(true).redirectOutput(log.toFile()).start());
    Wait.until(() -> assertThat(log).content().contains(started));
  }
}
