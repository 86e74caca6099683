package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Commands that end with 0, and have done something other than they say. Each gives its cause. */
@Tag("slow")
class CommandLineMistakesIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Release release;

  @BeforeEach
  void unpack(@TempDir Path folder) throws IOException {
    release = new Release(folder);
  }

  @AfterEach
  void stopLocalClusters() {
    release.run("cluster down --dir .braid/cluster", "");
    release.run("cluster down --dir scratch", "");
  }

  @Test
  void controlTwoAltersInTurnBothHold() throws IOException {
    alterTwice(false);
  }

  /**
   * Trigger: two alters of different settings overlap, as when both wait out a stall of the
   * controller. Each once read all the settings, and wrote all of them back.
   */
  @Test
  void twoAltersAtOnceBothHold() throws IOException {
    alterTwice(true);
  }

  private void alterTwice(boolean together) throws IOException {
    cluster.start(1, Map.of());
    for (int round = 0; round < (together ? 5 : 1); round++) {
      String topic = "pay-" + round;
      cluster.admin.createTopic(topic, 1, TopicSettings.DEFAULT);
      String alter = "topic alter " + topic + " --timeout 90s --seeds " + cluster.seeds();
      if (together) {
        cluster.processes.node(1).pause();
      }
      Process longer = release.command(alter + " --retention 30d").start();
      if (!together) {
        longer.onExit().join();
      }
      Process quota = release.command(alter + " --quota 50GiB").start();
      if (together) {
        Wait.millis(3_000);
        cluster.processes.node(1).resume();
      }
      boolean longerSucceeded = longer.onExit().join().exitValue() == 0;
      boolean quotaSucceeded = quota.onExit().join().exitValue() == 0;

      TopicSettings now = cluster.admin.cluster().topic(topic).orElseThrow().settings();
      assertThat(now.retentionMillis() == Duration.ofDays(30).toMillis())
          .as("round %d: the longer retention holds in %s", round, now)
          .isEqualTo(longerSucceeded);
      assertThat(now.quotaBytes() == 50L << 30)
          .as("round %d: the quota holds in %s", round, now)
          .isEqualTo(quotaSucceeded);
    }
  }

  @Test
  void controlAKeyIsStoredAsGivenInAUnicodeLocale() throws IOException {
    produceZuerich("C.UTF-8");
  }

  /**
   * Trigger: a key that is not ASCII, where no locale is set, as under cron or in most containers.
   * The JVM decodes arguments by the locale, and puts U+FFFD in place of what it cannot.
   */
  @Test
  void aKeyIsStoredAsGivenOrRefusedInTheDefaultLocale() throws IOException {
    produceZuerich(null);
  }

  private void produceZuerich(String locale) throws IOException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    String seeds = " --timeout 90s --seeds " + cluster.seeds();
    ProcessBuilder shell =
        release
            .command("")
            .command(
                "sh",
                "-c",
                "echo paid | ./braid produce pay --key \"$(printf 'Z\\303\\274rich')\"" + seeds);
    shell.environment().keySet().removeIf(name -> name.matches("LANG.*|LC_.*"));
    if (locale != null) {
      shell.environment().put("LC_ALL", locale);
    }
    if (shell.start().onExit().join().exitValue() == 0 || locale != null) {
      JsonNode stored = release.json("consume pay --group ledger --count 1" + seeds);
      assertThat(stored.get("key").textValue()).isEqualTo("Z\u00fcrich");
    }
  }

  @Test
  void controlDownDeletesTheClusterThatIsRunning() {
    deleteTheScratchCluster(false);
  }

  /**
   * Its help says that {@code --dir} defaults to "the cluster last started from this folder". A
   * {@code down} once forgot that folder, so the next fell back on the usual one.
   */
  @Test
  void downDeletesTheClusterThatWasLastStarted() {
    deleteTheScratchCluster(true);
  }

  @Test
  void downDeletesNoOtherClusterAfterAStartThatFailed() {
    release.text("cluster up --nodes 1 --port " + Ports.reserve());
    release.text("cluster down");
    release.fail(1, "cluster up --dir scratch --set no-such-setting=1", "");

    release.fail(1, "cluster down --delete", "");

    assertThat(release.folder.resolve(".braid/cluster/node-1/data")).exists();
  }

  private void deleteTheScratchCluster(boolean stopItFirst) {
    release.text("cluster up --nodes 1 --port " + Ports.reserve());
    release.text("topic create pay --timeout 90s");
    release.succeed("produce pay --timeout 90s", "paid\n");
    release.text("cluster down");
    release.text("cluster up --nodes 1 --dir scratch --port " + Ports.reserve());
    if (stopItFirst) {
      release.text("cluster down");
    }

    Release.Ended down = release.run("cluster down --delete", "");

    assertThat(Files.exists(release.folder.resolve(".braid/cluster/node-1/data")))
        .as("the first cluster's data is still there after: %s", down.out())
        .isTrue();
  }

  /** The number of replicas is fixed at the founding, so new nodes add no copies. */
  @Test
  void aClusterThatIsGrownToThreeNodesIsReplicatedOrSaysThatItIsNot() {
    release.text("cluster up --nodes 1 --port " + Ports.reserve(3));
    Release.Ended grown = release.run("cluster up --nodes 3", "");
    if (grown.status() == 0 && !grown.out().contains("unreplicated")) {
      Wait.millis(20_000);
      assertThat(release.run("cluster health --json", "").json().findValues("voters"))
          .as("each log's voters, 20 s after: %s", grown.out())
          .allMatch(voters -> voters.size() == 3);
    }
  }

  /** The first file that Java opened became its standard input. */
  @Test
  void aClosedInputIsNotProduced() throws IOException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    String seeds = " --seeds " + cluster.seeds();

    assertThat(statusInAShell("produce pay" + seeds + " </dev/null")).isZero();
    assertThat(statusInAShell("produce pay" + seeds + " <&-")).isOne();
    assertThat(release.text("consume pay --group all --count 1 --idle 2s" + seeds)).isEmpty();
  }

  @Test
  void aReportThatCouldNotBeWrittenIsAFailure() throws IOException {
    cluster.start(1, Map.of());
    String list = "topic list --json --seeds " + cluster.seeds();

    assertThat(statusInAShell(list + " >/dev/null")).isZero();
    assertThat(statusInAShell(list + " >/dev/full")).isOne();
  }

  private int statusInAShell(String command) throws IOException {
    ProcessBuilder shell = release.command("").command("bash", "-c", "./braid " + command);
    return shell.start().onExit().join().exitValue();
  }
}
