package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.BraidException;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/upgrades.md from the last release, which {@code .ci/released} builds, under the load
 * of both releases' clients.
 */
@Tag("slow")
class LastReleaseIT {
  private static final int RELEASED_FORMAT = 5;
  private static final List<String> TODAY = List.of("-cp", Launch.DEFAULT.classpath());
  private static final List<String> TOPICS = List.of(Load.TOPIC, OldClients.TOPIC);

  /** In the released format, a log that has shed a lane refuses merges by hand for minutes. */
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir private Path folder;
  private final Map<Integer, List<String>> releases = new ConcurrentHashMap<>();
  private Release commands;
  private Runnable awaitProgress;

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void itRollsToTodaysCodeAndBackAndThenRaisesTheFormat() throws Exception {
    Process build =
        new ProcessBuilder("../../.ci/released")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(build.waitFor()).as("the build of the last release").isZero();
    Path released = Path.of(build.inputReader().readLine());
    commands = new Release(folder);
    String jars = commands.shell("echo '" + released + "'/.braid/build/cli-*").out().strip();
    List<String> old = List.of("-cp", jars + "/*");
    cluster.start(
        3,
        Launch.DEFAULT
            .withSettings(Map.of("segment-bytes", "512KiB", "grpc", "on"))
            .withJvmFlags(id -> releases.getOrDefault(id, old)));
    commands.environment.put("BRAID_SEEDS", cluster.seeds());
    cluster.admin.createTopic(OldClients.TOPIC, 3, BY_HAND);

    try (OldClients clients = new OldClients(released, folder, cluster);
        Load load = new Load(cluster.braid, BY_HAND)) {
      awaitProgress =
          () -> {
            load.awaitProgress();
            clients.awaitProgress();
          };
      splitAndMerge();
      roll(1, TODAY);
      roll(2, TODAY);
      roll(2, old);
      roll(3, TODAY);
      assertThat(commands.fail(1, "cluster upgrade --timeout 90s", "")).contains("[2]");
      roll(2, TODAY);
      cluster.awaitFormat(RELEASED_FORMAT);

      Wait.until(() -> commands.text("cluster upgrade"));
      cluster.awaitFormat(Format.CURRENT);
      TOPICS.forEach(topic -> cluster.admin.alterTopic(topic, TopicSettings.DEFAULT));
      splitAndMerge();
      roll(1, TODAY);

      load.check();
      System.out.println("today's client: " + load.summary());
      assertStored(clients.finish(), released);
    }
  }

  /** Both releases read it all, from the cluster and from the old copier's archive. */
  private void assertStored(Map<String, List<String>> sent, Path released) {
    for (Path home : List.of(folder, released)) {
      for (String from : List.of("", "--archive archive --offline")) {
        String read = "'%s/braid' read %s --json %s".formatted(home, OldClients.TOPIC, from);
        Wait.until(
            () -> {
              Release.Ended ended = commands.shell(read);
              assertThat(ended.status()).as("%s: %s", read, ended.err()).isZero();
              assertThat(OldClients.valuesIn(ended.jsonLines())).as(read).isEqualTo(sent);
            });
      }
    }
  }

  private void roll(int id, List<String> release) {
    commands.text("node can-stop --wait 90s " + id);
    LocalNode node = cluster.processes.node(id);
    node.stop();
    releases.put(id, release);
    node.start();
    Wait.until(() -> commands.text("cluster health --node " + id));
    splitAndMerge();
  }

  private void splitAndMerge() {
    for (String topic : TOPICS) {
      insist(() -> cluster.admin.splitLane(openLanes(topic).getFirst().id(), 3));
    }
    awaitProgress.run();
    TOPICS.forEach(topic -> insist(() -> mergeFirstFamily(openLanes(topic))));
    awaitProgress.run();
  }

  private void mergeFirstFamily(List<LaneInfo> open) {
    List<Long> family =
        open.stream()
            .filter(it -> it.origin().root().equals(open.getFirst().origin().root()))
            .map(LaneInfo::id)
            .toList();
    if (family.size() > 1) {
      cluster.admin.mergeLanes(family);
    }
  }

  private List<LaneInfo> openLanes(String topic) {
    ClusterView view = cluster.admin.cluster();
    return view.openLanes(view.topic(topic).orElseThrow().id());
  }

  /** The cluster may seal a lane first, so such a refusal is only a reason to look again. */
  private static void insist(Runnable seal) {
    Wait.until(
        () -> {
          try {
            seal.run();
          } catch (BraidException refused) {
            throw new AssertionError(refused);
          }
        });
  }
}
