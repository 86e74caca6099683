package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.BraidException;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.FrameCodec;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalNode;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/upgrades.md to a {@link NextRelease}, under the load of this release's clients. */
@Tag("slow")
class RollingUpgradeIT {
  private static final int NEXT_VERSION = Limits.PROTOCOL_VERSION + 1;
  private static final List<String> THIS_RELEASE = List.of("-cp", Launch.DEFAULT.classpath());

  @TempDir static Path folder;
  private static NextRelease next;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private final Map<Integer, List<String>> releases = new ConcurrentHashMap<>();
  private Load load;
  private int steps;

  @BeforeAll
  static void build() throws IOException {
    next = new NextRelease(folder);
  }

  @AfterEach
  void stopLoad() {
    if (load != null) {
      load.close();
    }
  }

  @Test
  @Timeout(value = 12, unit = TimeUnit.MINUTES)
  void itRollsForwardAndBackAndThenRaisesTheFormat() throws Exception {
    cluster.start(
        3,
        Launch.DEFAULT
            .withSettings(Map.of("segment-bytes", "512KiB"))
            .withJvmFlags(id -> releases.getOrDefault(id, THIS_RELEASE)));
    load = new Load(cluster.braid);

    roll(
        1,
        next.jvmFlags(),
        () -> assertThat(braid(1, THIS_RELEASE, "node can-stop 2 --timeout 90s")).contains("No."));
    roll(2, next.jvmFlags(), () -> {});
    Wait.until(
        () ->
            assertThat(braid(1, THIS_RELEASE, "node can-stop 1 2"))
                .contains("would lose its majority"));
    assertThatThrownBy(() -> cluster.admin.raiseFormat(NextRelease.FORMAT))
        .hasMessageContaining("nodes [3] run a release without format");
    roll(2, THIS_RELEASE, this::assertThatNothingNewIsUsedEarly);
    roll(3, next.jvmFlags(), () -> {});
    roll(2, next.jvmFlags(), () -> braid(1, THIS_RELEASE, "cluster upgrade --timeout 4s"));
    cluster.awaitFormat(Format.CURRENT);
    assertThat(filesWithTheNote()).isEmpty();
    assertThat(listTopics(next.jvmFlags())).contains(Load.TOPIC);

    Wait.until(
        () ->
            assertThat(braid(0, THIS_RELEASE, "cluster upgrade"))
                .contains("in format " + NextRelease.FORMAT));
    cluster.awaitFormat(NextRelease.FORMAT);
    splitAndMerge();
    Wait.until(() -> assertThat(filesWithTheNote()).contains("/directory", "/checkpoint", ".log"));
    assertThat(listTopics(next.jvmFlags(NextRelease.TOO_EARLY))).contains(Load.TOPIC);
    Wait.until(this::assertThatRepliesSuitEachClient);
    assertThatThrownBy(() -> cluster.admin.raiseFormat(Format.CURRENT))
        .hasMessageContaining("cannot go back");

    roll(
        1,
        next.jvmFlags(),
        () ->
            assertThat(server(2, THIS_RELEASE, 1)).contains("is in format " + NextRelease.FORMAT));
    roll(3, next.jvmFlags(), this::assertThatAnOldNodeCannotJoin);
    load.check();
    assertThat(cluster.admin.cluster().seals())
        .extracting(Seal::kind)
        .contains(Seal.Kind.SPLIT, Seal.Kind.MERGE);
    System.out.println(load.summary());
  }

  @Test
  void aNewClusterStartsInItsNewestFormat() {
    cluster.start(1, Launch.DEFAULT.withJvmFlags(_ -> next.jvmFlags()));
    cluster.awaitFormat(NextRelease.FORMAT);
    Wait.until(
        () -> assertThat(braid(2, THIS_RELEASE, "node can-stop 2")).contains("there is no node 2"));
  }

  @Test
  void aNewCommandNamesOldNodesThoughNoNewOneAnswers() {
    cluster.start(1, Launch.DEFAULT.withJvmFlags(_ -> THIS_RELEASE));
    assertThat(braid(1, next.jvmFlags(), "cluster upgrade --timeout 90s"))
        .contains("nodes [1] run a release without format " + NextRelease.FORMAT);
  }

  private void roll(int id, List<String> release, Runnable whileDown) {
    braid(0, THIS_RELEASE, "node can-stop --wait 90s " + id);
    LocalNode node = cluster.processes.node(id);
    if (id == 2) {
      node.kill(); // So that each release also opens what the other left in a crash.
    } else {
      node.stop();
    }
    whileDown.run();
    releases.put(id, release);
    node.start();
    cluster.awaitHealthy();
    splitAndMerge();
  }

  private void splitAndMerge() {
    String key = "merchant-" + ++steps;
    load.split(key);
    load.awaitProgress();
    Wait.until(
        () -> assertThat(merge(key)).as("why the lanes of %s were not merged", key).isEmpty());
    load.awaitProgress();
  }

  /** A lane may be moved or merged meanwhile, so a refusal is only a reason to look again. */
  private String merge(String key) {
    ClusterView view = cluster.admin.cluster();
    List<Long> family =
        view.openLanes(view.topic(Load.TOPIC).orElseThrow().id()).stream()
            .filter(it -> it.origin().root().overlaps(Range.ofKey(key)))
            .map(LaneInfo::id)
            .limit(3)
            .toList();
    try {
      if (family.size() > 1) {
        cluster.admin.mergeLanes(family);
      }
      return "";
    } catch (BraidException refused) {
      return refused.getMessage();
    }
  }

  private void assertThatNothingNewIsUsedEarly() {
    List<String> faulty = next.jvmFlags(NextRelease.TOO_EARLY);
    assertThat(server(70, faulty, 2)).containsPattern("format \\d+ has no \\w+.nextNote");
    assertThat(braid(1, faulty, "topic list --timeout 90s"))
        .contains("the cluster's format is too old");
  }

  private void assertThatAnOldNodeCannotJoin() {
    LocalNode node = cluster.processes.node(3);
    node.wipe();
    releases.put(3, THIS_RELEASE);
    node.start();
    Wait.until(
        () ->
            assertThat(node.log())
                .content()
                .contains("ends at format " + Format.CURRENT + ": upgrade it"));
    node.kill();
  }

  /** This process cannot decode the next format, so the new client's replies are only searched. */
  private void assertThatRepliesSuitEachClient() {
    List<Reply> old = repliesAt(Limits.PROTOCOL_VERSION).stream().map(Reply.CODEC::decode).toList();
    assertThat(old.get(1)).isInstanceOf(Reply.Located.class);
    assertThat(List.of(old.get(0), old.get(2)))
        .map(it -> Result.problemOf(((Reply.Answer) it).result()).code())
        .containsOnly(Problem.Code.UNKNOWN_TOPIC);
    for (byte[] frame : repliesAt(NEXT_VERSION)) {
      assertThat(FrameCodec.formatOf(ByteSlice.of(frame))).isEqualTo(NextRelease.FORMAT);
      assertThat(new String(frame, UTF_8)).contains(NextRelease.NOTE);
    }
  }

  /** A direct answer, a relayed one, and a tunnelled one. */
  private List<byte[]> repliesAt(int version) {
    Request call = new Request.Call(1, new Operation.FetchMap("missing"));
    try (Wire wire = new Wire(cluster.processes.node(1).address())) {
      wire.send(new Request.Hello(version, 0, 0, ""));
      assertThat(((Reply.Welcome) wire.next()).version()).isEqualTo(version);
      wire.send(call);
      byte[] direct = wire.nextFrame();
      wire.send(new Request.Relay(2, Request.CODEC.encode(new Request.Locate(1))));
      byte[] relayed = wire.nextFrame();
      wire.send(new Request.Tunnel(3));
      assertThat(((Reply.Welcome) wire.next()).version()).isEqualTo(version);
      wire.send(call);
      return List.of(direct, relayed, wire.nextFrame());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String filesWithTheNote() {
    List<String> grep = new ArrayList<>(List.of("grep", "-rls", NextRelease.NOTE));
    cluster.processes.nodes().forEach(node -> grep.add(node.data().toString()));
    return run(grep).out();
  }

  /** Asks again only if the command says that a log, or the controller, was between leaders. */
  private String listTopics(List<String> release) {
    List<String> words = List.of("topic", "list", "--timeout", "90s", "--seeds", cluster.seeds());
    Release.Ended ended =
        Wait.reading(
            () -> runMain(release, words),
            it -> assertThat(it.out()).doesNotContain(Snapshot.STALE, Snapshot.UNREPORTED));
    assertThat(ended.status()).as("braid %s: %s", words, ended.out()).isZero();
    return ended.out();
  }

  private String braid(int status, List<String> release, String command) {
    return java(status, release, List.of((command + " --seeds " + cluster.seeds()).split(" ")));
  }

  /** Runs a node that must stop by itself, with a log of its own. */
  private String server(int status, List<String> release, int id) {
    Path data = cluster.processes.node(id).data();
    List<String> flags =
        Stream.concat(Launch.standardJvmFlags().stream(), release.stream()).toList();
    return java(
        status,
        flags,
        List.of("server", "--config=" + data.resolveSibling("node.conf"), "--data=" + data));
  }

  private static String java(int status, List<String> flags, List<String> arguments) {
    Release.Ended ended = runMain(flags, arguments);
    assertThat(ended.status()).as("braid %s: %s", arguments, ended.out()).isEqualTo(status);
    return ended.out();
  }

  private static Release.Ended runMain(List<String> flags, List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(System.getProperty("java.home") + "/bin/java", "-XX:TieredStopAtLevel=1"));
    command.addAll(flags);
    command.add("dev.braid.cli.BraidMain");
    command.addAll(arguments);
    return run(command);
  }

  private static Release.Ended run(List<String> command) {
    try {
      Path out = Files.createTempFile(folder, "out", "");
      Process process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(out.toFile())
              .start();
      process.onExit().completeOnTimeout(null, 2 * Wait.LIMIT.toSeconds(), TimeUnit.SECONDS).join();
      return new Release.Ended(
          process.destroyForcibly().onExit().join().exitValue(), Files.readString(out), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
